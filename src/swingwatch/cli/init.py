"""Turns a description into a bundle for each machine. Run it again to apply a change."""

import argparse
import time
from pathlib import Path

from swingwatch.cluster.balance import balance
from swingwatch.cluster.bundles import deploy, gateway_files
from swingwatch.cluster.certificates import OPERATOR
from swingwatch.cluster.changes import note_settings
from swingwatch.cluster.cores import cores_needed
from swingwatch.cluster.description import Description, Simulated, configure
from swingwatch.cluster.firewall import FOLDER as FIREWALLS
from swingwatch.cluster.firewall import admitted, write_firewalls
from swingwatch.cluster.layout import BUNDLES
from swingwatch.cluster.maps import attach_maps
from swingwatch.cluster.placement import (
    ambient_warning,
    check_change,
    check_placement,
    cost_of_losing,
    cost_of_losing_a_site,
    shared_source_warning,
    unpaired_warning,
    voice_warning,
)
from swingwatch.cluster.preflight import claim_folder
from swingwatch.cluster.scripted_faults import load_playable
from swingwatch.cluster.site_needs import site_needs
from swingwatch.cluster.users import separate_areas, sharing_warning
from swingwatch.config import CONFIG_FILE, ClusterConfig, load_config, load_toml
from swingwatch.errors import UserError
from swingwatch.net.certificates import first_expiry
from swingwatch.simulator.scenario import scenario_names
from swingwatch.simulator.setup import has_simulation, load_simulation, save_simulation


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("description", type=Path, metavar="FILE", help="the machines and areas, in TOML")
    add("--dir", type=Path, required=True, help="holds the authorities' keys, and the bundles")
    # These two have no gain to measure, and are off since every machine then needs its new bundle.
    # Renew before two years are over, and rekey after a leak: journal/switches.md.
    add("--renew", action="store_true", help="issue every certificate again")
    add("--rekey", action="append", default=[], metavar="NODE", help="revoke and replace its key")
    # Areas that already run beside a service then cannot read its keys. It is off since they stop
    # until their own bundle is run. Use it once, when `init` asks for it: journal/trust.md.
    add("--separate-areas", action="store_true", help="move running areas to a bundle of their own")


def run(options: argparse.Namespace) -> None:
    root, description = options.dir, load_toml(options.description, Description)
    before = _previous(root)
    config = configure(description, before)
    attach_maps(config, options.description.parent)
    check_placement(config)
    if before:
        check_change(before, config)
    separate_areas(config, before, options.separate_areas)
    for name in set(options.rekey) - {OPERATOR}:
        config.named(name)
    gateway_files(root, config)
    claim_folder(root, "init")
    if description.simulation:
        _simulate(root, description.simulation, options.description.parent)
        load_simulation(root).describe_areas(config)
    balance(config, before)
    revoked = deploy(root, config, before, renew=options.renew, rekey=options.rekey)
    note_settings(root, before, config)
    _report(root, config, revoked)
    addresses = admitted(config, description.operator_hosts)
    if unknown := ", ".join(host for host, found in addresses.items() if not found):
        print(
            f"Warning: this machine does not know the addresses of {unknown}. So the earlier files "
            f"in {root / FIREWALLS} stay as they were, and new ones admit everyone. If you use "
            "them, run `init` again where it can look the names up, before you copy any bundle."
        )
    if changed := write_firewalls(root, config, addresses):
        print(f"First load the rules in {root / FIREWALLS} on {', '.join(changed)}, with `nft -f`.")
    rekeyed = sorted({node.machine for node in config.nodes if node.name in options.rekey})
    if len(rekeyed) > 1:
        print(
            f"Copy to {', '.join(rekeyed)} first, without waiting in between: "
            "a machine with a new bundle refuses the others until they have theirs."
        )


def _previous(root: Path) -> ClusterConfig | None:
    if not (root / CONFIG_FILE).exists():
        return None
    if not ((root / BUNDLES).is_dir() and (root / "authority").is_dir()):
        raise UserError(f"{root} holds a cluster, but is not the folder that `init` wrote")
    return load_config(root)


def _simulate(root: Path, wanted: Simulated, folder: Path) -> None:
    is_named = wanted.scenario in scenario_names()
    scenario = load_playable(wanted.scenario if is_named else folder / wanted.scenario)
    if scenario.faults:
        raise UserError(f"only `up` acts out the [[faults]] of scenario {wanted.scenario}")
    if has_simulation(root):
        saved = load_simulation(root)
        if (saved.scenario, saved.areas, saved.seed) == (scenario, wanted.areas, wanted.seed):
            return
    save_simulation(root, scenario, wanted.areas, wanted.seed, time.time())


def _report(root: Path, config: ClusterConfig, revoked: list[str]) -> None:
    print(f"{len(config.area_ids())} areas, of which {config.hostile_budget} may be hostile.")
    warnings = shared_source_warning, sharing_warning, voice_warning, ambient_warning
    for warn in (*warnings, unpaired_warning):
        if warning := warn(config):
            print(f"Warning: {warning}.")
    machines = dict.fromkeys(node.machine for node in config.nodes)
    for machine in machines:
        services = [
            n.name for n in config.nodes if n.machine == machine and not n.is_area_or_standby
        ]
        print(f"{machine}: {', '.join(services) or 'areas only'}")
        print(f"  if it is lost: {cost_of_losing(config, machine)}")
    for cost in cost_of_losing_a_site(config):
        print(cost)
    print("Never resume a ledger member from a snapshot of its memory: that can lose records.")
    cores = {m: cores_needed(config, (n for n in config.nodes if n.machine == m)) for m in machines}
    needs = ", ".join(f"{machine} {count}" for machine, count in cores.items())
    print(f"Cores that each machine needs in a ringdown: {needs}.")
    print(*site_needs(config), sep="\n")
    if revoked:
        print(f"Revoked, as each machine gets its new bundle: the keys of {', '.join(revoked)}.")
    if config.gateway.tls_certificate and any(name.startswith("gateway-") for name in revoked):
        print(
            "Give each client the new authority.pem, which lists the revoked certificates. Until"
            " then it may trust the old key, and send it its token: replace tokens afterwards."
        )
    print(f"The first certificate expires on {first_expiry(root):%Y-%m-%d}.")
    print(f"Copy each folder in {root / BUNDLES} to its machine. This is version {config.version}.")
    if apart := sorted({node.own_bundle for node in config.nodes} - {""}):
        print(f"Run {', '.join(apart)} as another user, with swingwatch-areas.service.")
    print("Where `swingwatch node` is running, it takes the new bundle. Elsewhere, start it.")
