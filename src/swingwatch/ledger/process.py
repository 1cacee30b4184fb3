"""The etcd process of one member."""

import asyncio
import os
import resource
import socket
import subprocess
from collections.abc import Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path
from urllib.parse import quote

import msgspec
import psutil
from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec

from swingwatch.config import LedgerSettings, Node, NodeContext
from swingwatch.errors import UserError
from swingwatch.ledger.chain import MAX_APPEND_BYTES
from swingwatch.ledger.etcd import MAX_STEPS
from swingwatch.ledger.strangers import keep_ending_strangers
from swingwatch.net.addresses import https_url, own_addresses
from swingwatch.net.certificates import revocation_list
from swingwatch.system.files import write_durably
from swingwatch.system.linux import die_with

PORT_TRIES = 60
PORT_RETRY_S = 0.05
LEAST_ELECTION_MS = 800  # outlasts a slow sync or a long round trip: journal/ledger-elections.md
RESERVE = 1 / 4  # of the quota, for the records that come while a full ledger is being sealed
MAPPED_RATIO = 1.1  # of etcd's map of its database, to its quota
RUNTIME_BYTES = 2 << 30  # of address space, that etcd takes beside that map
SNAPSHOT_ENTRIES = 1000  # etcd holds the log in memory back to 5,000 entries before its snapshot


def hard_quota_bytes(settings: LedgerSettings) -> int:
    """etcd's own. The keepers stop the writes at `quota_mib`, unless records are being sealed."""
    return int((settings.quota_mib << 20) * (1 + RESERVE))


def election_ms(settings: LedgerSettings) -> int:
    """A follower stands after one to two times this. etcd needs it to span five heartbeats."""
    return max(settings.election_ms, LEAST_ELECTION_MS, 5 * settings.heartbeat_ms)


def check_address_space(settings: LedgerSettings) -> None:
    """A member that is sent a copy maps the old database and the new one at once."""
    needed_bytes = 2 * MAPPED_RATIO * hard_quota_bytes(settings) + RUNTIME_BYTES
    if 0 <= (limit_bytes := resource.getrlimit(resource.RLIMIT_AS)[0]) < needed_bytes:
        raise UserError(
            f"etcd needs {needed_bytes / 2**30:.1f} GiB of address space, but the limit is "
            f"{limit_bytes / 2**30:.1f} GiB: raise `ulimit -v`, or lower `quota_mib`"
        )


def peer_url(node: Node) -> str:
    return https_url(node.host, node.peer_port)


def joining_flags(peers: Mapping[str, str], *, token: str | None = None) -> dict[str, object]:
    """For an empty folder: founds a cluster if there is a token, or else joins the one there is."""
    return {
        "initial-cluster": ",".join(f"{name}={url}" for name, url in peers.items()),
        "initial-cluster-state": "new" if token else "existing",
        "initial-cluster-token": token or "unused",
    }


class EtcdProcess:
    """Always ended by SIGKILL: etcd must survive that anyway, and its clean stop takes seconds."""

    def __init__(self, context: NodeContext, binary: Path, folder: Path) -> None:
        self._context, self._binary, self.folder = context, binary, folder
        self._pid_file = context.data_dir.with_name(f"{context.name}.pid")
        self.log_file = context.root.resolve() / "logs" / f"{context.name}.etcd.log"
        self._child: subprocess.Popen[bytes] | None = None

    async def wait_for_ports(self) -> None:
        """The etcd of a keeper that was just killed may still be dying, and writing its log."""
        for _ in range(PORT_TRIES):
            with suppress(UserError):
                return self._check_ports()
            await asyncio.sleep(PORT_RETRY_S)
        return self._check_ports()

    def _check_ports(self) -> None:
        node = self._context.node
        for port in (node.port, node.peer_port):
            try:
                for address in own_addresses(node.host):
                    family = socket.AF_INET6 if ":" in address else socket.AF_INET
                    socket.create_server((address, port), family=family).close()
            except OSError as error:
                raise UserError(f"{node.name} cannot use {node.host}:{port}: {error}") from None

    def start(self, more_flags: Mapping[str, object]) -> None:
        self.stop()
        self._check_ports()
        self.folder.parent.mkdir(parents=True, exist_ok=True)
        flags = self._flags() | dict(more_flags)
        inherited = {key: value for key, value in os.environ.items() if _may_inherit(key)}
        self._child = subprocess.Popen(
            [self._binary, *(f"--{name}={value}" for name, value in flags.items())],
            stdin=subprocess.DEVNULL,
            env={"GOMAXPROCS": "1"} | inherited,  # or idle threads spin at every heartbeat
            preexec_fn=partial(die_with, os.getpid()),
        )
        with suppress(OSError):  # a full disk
            self._pid_file.write_text(f"{self._child.pid}\n")

    def is_alive(self) -> bool:
        return self._child is not None and self._child.poll() is None

    async def keep_ending_strangers(self) -> None:
        await keep_ending_strangers(
            lambda: self._child.pid if self._child and self.is_alive() else None,
            self._context.node.port,
            lambda: self._context.config.ledger_hosts(),
        )

    def is_paused(self) -> bool:
        with suppress(psutil.Error):
            return bool(self._child and psutil.Process(self._child.pid).status() == "stopped")
        return False

    def failed_by_itself(self) -> bool:
        """False if it runs, or a signal ended it."""
        status = self._child.poll() if self._child else None
        return status is not None and status >= 0

    def last_words(self) -> str:
        """The last message in etcd's own log."""
        with suppress(OSError, IndexError, msgspec.DecodeError):
            line = msgspec.json.decode(self.log_file.read_bytes().splitlines()[-1], type=dict)
            return ": ".join(str(line[key]) for key in ("msg", "error") if key in line)[:300]
        return ""

    def stop(self) -> None:
        if self._child is not None:
            self._child.kill()
            self._child.wait()
            self._child = None
            with suppress(OSError):  # it is missing, or the volume is read-only
                self._pid_file.unlink()

    def _flags(self) -> dict[str, object]:
        node, settings = self._context.node, self._context.config.ledger
        credentials = self._context.credentials("ledger")
        addresses = own_addresses(node.host)  # etcd binds no host name
        flags: dict[str, object] = {
            "name": node.name,
            "data-dir": self.folder,
            "listen-client-urls": ",".join(https_url(each, node.port) for each in addresses),
            "advertise-client-urls": https_url(node.host, node.port),
            "listen-peer-urls": ",".join(https_url(each, node.peer_port) for each in addresses),
            "initial-advertise-peer-urls": peer_url(node),
            "pre-vote": "true",
            "heartbeat-interval": settings.heartbeat_ms,
            "election-timeout": election_ms(settings),
            "quota-backend-bytes": hard_quota_bytes(settings),
            "max-txn-ops": MAX_STEPS,
            "max-request-bytes": MAX_APPEND_BYTES + (1 << 20),
            "snapshot-count": SNAPSHOT_ENTRIES,
            "max-wals": 2,
            # The log makes a write durable. Each save of the database costs two more syncs.
            "backend-batch-interval": "10s",
            "backend-batch-limit": 256,  # changes, since the quota is checked against what is saved
            # It would hold each rejoin up for 5 s. Keepers change only their own, stopped, member.
            "strict-reconfig-check": "false",
            # A peer is known by its certificate, whichever address it dials from.
            "experimental-peer-skip-client-san-verification": "true",
            "log-outputs": quote(
                bytes(self.log_file)
            ),  # etcd splits it at commas, as a list of URLs
            "enable-log-rotation": "true",
            "log-rotation-config-json": '{"maxsize": 2, "maxbackups": 1}',
        }
        if revoked := self._context.config.revoked:
            listing = self.folder.with_name("revoked.crl")
            if _serials_in(listing) != {int(serial, 16) for serial in revoked}:  # it may be full
                write_durably(listing, _revocation_list(revoked))
            flags |= {"client-crl-file": listing, "peer-crl-file": listing}
        for side in ("", "peer-"):
            flags |= {
                f"{side}cert-file": credentials.certificate,
                f"{side}key-file": credentials.key,
                f"{side}trusted-ca-file": credentials.authority,
                f"{side}client-cert-auth": "true",
            }
        return flags


def _serials_in(listing: Path) -> set[int]:
    with suppress(OSError, ValueError):
        return {each.serial_number for each in x509.load_der_x509_crl(listing.read_bytes())}
    return set()


def _revocation_list(serials: list[str]) -> bytes:
    """etcd reads only the serial numbers from it, so any key may sign it."""
    issuer = x509.Name.from_rfc4514_string("CN=keeper")
    listing = revocation_list(serials, issuer, ec.generate_private_key(ec.SECP256R1()))
    return listing.public_bytes(serialization.Encoding.DER)


def _may_inherit(variable: str) -> bool:
    """etcd reads ETCD_* as flags, and would dial its peers through a proxy."""
    if variable == "ETCD_UNSUPPORTED_ARCH":
        return True
    return not variable.startswith("ETCD_") and not variable.lower().endswith("_proxy")
