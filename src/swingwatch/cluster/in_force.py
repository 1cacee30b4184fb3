"""A machine's own copy of the last sound bundle. Its nodes read their settings and keys there."""

import logging
import os
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

import msgspec
from cryptography import x509

from swingwatch.cluster.bundles import checksum, key_files, remove_stale_secrets
from swingwatch.cluster.layout import MACHINE_FILE, own_machine
from swingwatch.cluster.placement import check_hostile_budget
from swingwatch.config import CONFIG_FILE, SIMULATION_PLAN, ClusterConfig, load_config, saved_config
from swingwatch.errors import UserError
from swingwatch.files import OWNER_ONLY, read_at_most, sync_folder, write_durably
from swingwatch.gateway.tokens import TOKENS_FILE
from swingwatch.net.certificates import renewal_notice
from swingwatch.net.tls import api_tls_context

log = logging.getLogger(__name__)

FOLDER = "in-force"
AUTHORITY = "certificates/cluster/authority.pem"


class Bundle(msgspec.Struct):
    machine: str
    config: ClusterConfig
    keys: dict[str, bytes]  # with the certificates, by their places


class InForce:
    """The copy is one file, which changes all at once. It is unpacked into `folder`."""

    def __init__(self, root: Path, service: str | None = None) -> None:
        """A `service` that runs only some of the folder's nodes has a copy of its own."""
        self._root, self.folder = root, root.resolve() / FOLDER / (service or MACHINE_FILE)
        self._file = self.folder.with_name(f"{self.folder.name}.bundle")
        self._copied = saved_config(root)
        self._refusals = "", ""  # the last two
        self._synced_ns: dict[Path, int] = {}

    def kept(self) -> Bundle | None:
        with suppress(FileNotFoundError, msgspec.DecodeError):
            return msgspec.msgpack.decode(self._file.read_bytes(), type=Bundle)
        return None

    def offered(self) -> Bundle:
        """What has been copied to this machine. Raises UserError if that must be refused."""
        try:
            config, machine = load_config(self._root), own_machine(self._root)
            keys = {
                place: (self._root / place).read_bytes() for place in key_files(config, machine)
            }
        except OSError as error:
            raise UserError(f"{error.filename}: {error.strerror}") from None
        except UnicodeDecodeError:
            raise UserError(f"{self._root / MACHINE_FILE} is damaged") from None
        # A bundle of 0.6.0 has no checksum, and nor has that of a machine that was removed.
        if config.checksums.get(machine) not in (None, checksum(config.version, keys)):
            raise UserError(f"the keys in {self._root} are not all of version {config.version}")
        check_hostile_budget(config)
        if any(node.machine == machine for node in config.with_role("gateway")):
            api_tls_context(config.gateway, self._root)
        _check_dates(bundle := Bundle(machine, config, keys))
        if before := self.kept():
            _check_succession(before, bundle)
        return bundle

    def start(self) -> Bundle:
        """Raises UserError only if no bundle has ever been sound."""
        os.sync()  # a bundle that was just copied here would not survive a power cut
        try:
            bundle = self._accept()
        except (UserError, OSError) as error:
            if not (kept := self.kept()):
                raise
            log.warning("version %d stays in force: %s", kept.config.version, error)
            bundle, self._refusals = kept, (str(error), str(error))
        self._unpack(bundle)
        return bundle

    def renew(self) -> None:
        """A bundle that was refused is tried again, since the rest of it may have come."""
        self._sync_the_rest()
        earlier, last = self._refusals
        before, self._copied = self._copied, saved_config(self._root)
        try:
            if self._copied != before or last:
                self._unpack(self._accept())
            self._refusals = "", ""
        except (UserError, OSError) as error:
            if str(error) == last != earlier:  # at first, the copying may only be under way
                log.warning("the new bundle is refused, and the old one stays: %s", error)
            self._refusals = last, str(error)

    def _sync_the_rest(self) -> None:
        """These are read where they were copied. `os.sync` would also wait for the nodes' disks."""
        paths = [self._root / name for name in (CONFIG_FILE, MACHINE_FILE, TOKENS_FILE)]
        for path in (*paths, *(self._root / SIMULATION_PLAN.parent).glob("*")):
            with suppress(OSError), path.open("rb") as file:
                if (changed_ns := os.fstat(file.fileno()).st_ctime_ns) != self._synced_ns.get(path):
                    os.fsync(file)
                    sync_folder(path.parent)
                    self._synced_ns[path] = changed_ns

    def _accept(self) -> Bundle:
        if (bundle := self.offered()) != self.kept():
            self._file.parent.mkdir(mode=0o700, exist_ok=True)
            write_durably(self._file, msgspec.msgpack.encode(bundle), OWNER_ONLY)
        remove_stale_secrets(self._root, bundle.config)
        return bundle

    def _unpack(self, bundle: Bundle) -> None:
        """The configuration comes last, since the supervisor acts on it."""
        contents = bundle.keys | {CONFIG_FILE: msgspec.json.encode(bundle.config)}
        files = {self.folder / place: content for place, content in contents.items()}
        for path, content in files.items():
            if read_at_most(path, len(content) + 1) == content:  # a full disk must stop no start
                continue
            path.parent.mkdir(parents=True, exist_ok=True)
            (draft := self.folder / ".draft").touch(OWNER_ONLY)
            draft.write_bytes(content)
            draft.replace(path)
        for path in set(filter(Path.is_file, self.folder.rglob("*"))) - files.keys():
            path.unlink()


def _check_dates(bundle: Bundle) -> None:
    for place in bundle.keys:
        if Path(place).match("certificates/cluster/*.pem"):
            expiry = _certificate(bundle, place).not_valid_after_utc
            if expiry < datetime.now(UTC):
                raise UserError(f"{place} {renewal_notice(expiry)}")


def _check_succession(before: Bundle, after: Bundle) -> None:
    stays = any(node.machine == before.machine for node in after.config.nodes)
    authorities = {_certificate(each, AUTHORITY) for each in (before, after) if each.keys}
    was_revoked, is_revoked = set(before.config.revoked), set(after.config.revoked)
    if len(authorities) > 1 or (before.keys and not stays and is_revoked == was_revoked):
        raise UserError(f"it is another cluster's. To join that, delete the folder {FOLDER}")
    if stays and after.machine != before.machine:
        raise UserError(f"it is the bundle of {after.machine}, and this is {before.machine}")
    if was_revoked - is_revoked:
        raise UserError(f"version {after.config.version} would accept keys that have been revoked")


def _certificate(bundle: Bundle, place: str) -> x509.Certificate:
    try:
        return x509.load_pem_x509_certificate(bundle.keys[place])
    except ValueError:
        raise UserError(f"{place} is not a certificate") from None
