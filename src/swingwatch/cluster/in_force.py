"""A machine's own copy of the last sound bundle.

Its nodes read their settings, keys and tokens only there. One version and one checksum cover all
three, and the version never goes back.
"""

import hashlib
import logging
import os
from collections.abc import Callable
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

import msgspec
from cryptography import x509

from swingwatch.archive.batch import checked, with_checksum
from swingwatch.cluster.bundles import checksum, key_files, remove_stale_secrets, settings_checksum
from swingwatch.cluster.layout import MACHINE_FILE, own_machine
from swingwatch.cluster.placement import check_hostile_budget
from swingwatch.config import (
    CONFIG_FILE,
    CONFIG_FORMAT,
    SIMULATION_PLAN,
    ClusterConfig,
    decode_versioned,
    load_config,
)
from swingwatch.errors import UserError
from swingwatch.gateway.tokens import (
    TOKENS_FILE,
    end_added_tokens,
    holders_in,
    offer_without_room,
    revoke_without_room,
)
from swingwatch.net.certificates import renewal_notice
from swingwatch.net.tls import api_tls_context
from swingwatch.system.files import OWNER_ONLY, read_at_most, sync_folder, write_durably

log = logging.getLogger(__name__)

FOLDER = "in-force"
AUTHORITY = "certificates/cluster/authority.pem"


class Bundle(msgspec.Struct):
    machine: str
    config: ClusterConfig
    files: dict[str, bytes]  # The key is the file's path in the bundle.


class _KeptByRelease070(msgspec.Struct):
    machine: str
    config: dict[str, object]
    keys: dict[str, bytes]


class InForce:
    """The copy is one file, which changes all at once. It is unpacked into `folder`."""

    def __init__(self, root: Path, service: str | None = None) -> None:
        """A `service` that runs only some of the folder's nodes has a copy of its own."""
        self._root, self.folder = root, root.resolve() / FOLDER / (service or MACHINE_FILE)
        self._file = self.folder.with_name(f"{self.folder.name}.bundle")
        self._copied, self._unpacked = _glance(root), _glance(self.folder)
        self._refusals = "", ""  # the last two
        self._synced_ns: dict[Path, int] = {}

    def kept(self) -> Bundle | None:
        """If the file is damaged, what was unpacked from it stands in."""
        with suppress(UserError):
            return self._packed() or _read_bundle(self.folder)
        return None

    def _packed(self) -> Bundle | None:
        content = read_at_most(self._file, -1)
        with suppress(UserError, KeyError, ValueError, msgspec.DecodeError):
            if packed := checked(content):
                files = msgspec.msgpack.decode(packed, type=dict[str, bytes])
            else:
                old = msgspec.msgpack.decode(content, type=_KeptByRelease070)
                files = old.keys | {MACHINE_FILE: old.machine.encode()}
                files[CONFIG_FILE] = msgspec.json.encode(old.config)
                # Release 0.7.0 kept no tokens here, and read them from the copied bundle.
                with suppress(OSError, UserError):
                    holders_in(tokens := (self._root / TOKENS_FILE).read_bytes(), self._root)
                    files[TOKENS_FILE] = tokens
            return _verified(files.__getitem__, self._file)
        return None

    def offered(self) -> Bundle:
        """What has been copied to this machine. Raises UserError if that must be refused."""
        bundle = _read_bundle(self._root)
        check_hostile_budget(bundle.config)
        if _has_gateway(bundle.config, bundle.machine):
            _check_gateways_files(bundle.config, self._root)
        _check_dates(bundle)
        if before := self.kept():
            _check_succession(before, bundle)
        return bundle

    def due(self) -> Bundle | None:
        """The bundle that is in force, or that will be once the service has seen it."""
        try:
            return self.offered()
        except UserError:
            return self.kept()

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
            with suppress(OSError):  # a full disk must stop no start
                self._keep(bundle)
        try:
            self._unpack(bundle)
        except OSError:
            # The copy of 0.7.0 lacks only the tokens. On a full disk, a link to them still fits.
            if bundle.config.checksum or load_config(self.folder) != bundle.config:
                raise
            with suppress(FileExistsError):
                (self.folder / TOKENS_FILE).symlink_to(f"../../{TOKENS_FILE}")
        return bundle

    def renew(self) -> None:
        """A bundle that was refused is tried again, since the rest of it may have come."""
        self._sync_the_rest()
        earlier, last = self._refusals
        before, self._copied = self._copied, _glance(self._root)
        try:
            is_altered = _glance(self.folder) != self._unpacked
            if is_altered and (kept := self.kept()):
                self._unpack(kept)
            if self._copied != before or last or is_altered:
                self._unpack(self._accept())
            self._refusals = "", ""
        except (UserError, OSError) as error:
            # Only a second refusal warns, since the first may have met a half-copied bundle.
            if str(error) == last != earlier:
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
        bundle = self.offered()
        try:
            self._keep(bundle)
        except OSError:
            revoke_without_room(self._root, bundle.config.revoked_tokens)
            offer_without_room(self._root, bundle.config.tokens_checksum)
            raise
        offer_without_room(self._root, "")
        remove_stale_secrets(self._root, bundle.config)
        end_added_tokens(self._root, bundle.config.version)
        return bundle

    def _keep(self, bundle: Bundle) -> None:
        content = with_checksum(msgspec.msgpack.encode(bundle.files, order="sorted"))
        if read_at_most(self._file, -1) != content:
            self._file.parent.mkdir(mode=0o700, exist_ok=True)
            write_durably(self._file, content, OWNER_ONLY)

    def _unpack(self, bundle: Bundle) -> None:
        """The configuration comes last, since the supervisor acts on it."""
        places = sorted(bundle.files, key=lambda place: place == CONFIG_FILE)
        files = {self.folder / place: bundle.files[place] for place in places}
        for path, content in files.items():
            if read_at_most(path, len(content) + 1) == content and not path.is_symlink():
                continue  # a full disk must stop no start
            path.parent.mkdir(parents=True, exist_ok=True)
            (draft := self.folder / ".draft").touch(OWNER_ONLY)
            draft.write_bytes(content)
            draft.replace(path)
        for path in set(filter(Path.is_file, self.folder.rglob("*"))) - files.keys():
            path.unlink()
        self._unpacked = _glance(self.folder)


def token_folders(root: Path) -> list[Path]:
    """Where a machine's gateways read their tokens, or will once they start."""
    return [path.parent for path in root.glob(f"{FOLDER}/*/{TOKENS_FILE}")] or [root]


def _glance(folder: Path) -> list[bytes]:
    """For noticing a change. A bundle of 0.7.0 can bring new tokens under the same settings."""
    return [read_at_most(folder / name, -1) for name in (CONFIG_FILE, TOKENS_FILE)]


def _read_bundle(folder: Path) -> Bundle:
    try:
        load_config(folder), own_machine(folder)  # these explain a folder that is no bundle
        return _verified(lambda place: (folder / place).read_bytes(), folder)
    except OSError as error:
        raise UserError(f"{error.filename}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise UserError(f"{folder / MACHINE_FILE} is damaged") from None


def _verified(read: Callable[[str], bytes], source: Path) -> Bundle:
    """Each file is read once, since a copy may be under way."""
    files = {place: read(place) for place in (CONFIG_FILE, MACHINE_FILE)}
    saved, machine = files[CONFIG_FILE], files[MACHINE_FILE].decode().strip()
    config = decode_versioned(saved, source / CONFIG_FILE, ClusterConfig, CONFIG_FORMAT)
    if config.checksum not in ("", settings_checksum(saved)):
        raise UserError(f"{source / CONFIG_FILE} is damaged, or was changed without `init`")
    keys = {place: read(place) for place in key_files(config, machine)}
    # A bundle of 0.6.0 has no checksum, and nor has that of a machine that was removed.
    if config.checksums.get(machine) not in (None, checksum(config.version, keys)):
        raise UserError(f"the keys in {source} are not all of version {config.version}")
    if _has_gateway(config, machine) and config.tokens_checksum:
        files[TOKENS_FILE] = read(TOKENS_FILE)
        if hashlib.sha256(files[TOKENS_FILE]).hexdigest() != config.tokens_checksum:
            raise UserError(f"the tokens in {source} are not those of version {config.version}")
    elif _has_gateway(config, machine) and not config.checksum:
        with suppress(FileNotFoundError, KeyError):
            files[TOKENS_FILE] = read(TOKENS_FILE)
            holders_in(files[TOKENS_FILE], source)
    return Bundle(machine, config, files | keys)


def _has_gateway(config: ClusterConfig, machine: str) -> bool:
    return any(node.machine == machine for node in config.with_role("gateway"))


def _check_gateways_files(config: ClusterConfig, root: Path) -> None:
    """A gateway cannot start without these, and those at absolute paths are in no bundle."""
    api_tls_context(config.gateway, root)
    if config.gateway.webhook_url and (name := config.gateway.webhook_token_file):
        try:
            (root / name).read_text(encoding="utf-8-sig")
        except (OSError, UnicodeDecodeError) as error:
            raise UserError(f"cannot read the webhook's token from {name}: {error}") from None


def _check_dates(bundle: Bundle) -> None:
    for place in bundle.files:
        if Path(place).match("certificates/cluster/*.pem"):
            expiry = _certificate(bundle, place).not_valid_after_utc
            if expiry < datetime.now(UTC):
                raise UserError(f"{place} {renewal_notice(expiry)}")


def _check_succession(before: Bundle, after: Bundle) -> None:
    stays = any(node.bundle == before.machine for node in after.config.nodes)
    authorities = {
        _certificate(each, AUTHORITY) for each in (before, after) if AUTHORITY in each.files
    }
    was_revoked, is_revoked = set(before.config.revoked), set(after.config.revoked)
    had_keys = AUTHORITY in before.files
    if len(authorities) > 1 or (had_keys and not stays and is_revoked == was_revoked):
        raise UserError(f"it is another cluster's. To join that, delete the folder {FOLDER}")
    if stays and after.machine != before.machine:
        raise UserError(f"it is the bundle of {after.machine}, and this is {before.machine}")
    if was_revoked - is_revoked:
        raise UserError(f"version {after.config.version} would accept keys that have been revoked")
    old, new = before.config, after.config
    if new.version < old.version:
        raise UserError(f"version {new.version} is older than version {old.version}")
    # Only this shows damage to the settings in a bundle of 0.7.0.
    if 0 < new.version == old.version and not new.checksum and new != old:
        raise UserError(f"its settings are not those of version {new.version}")
    tokens = after.files.get(TOKENS_FILE)
    for holder in holders_in(tokens, Path()) if tokens else ():
        if holder.sha256 in old.revoked_tokens:
            raise UserError(f"it would accept a token of {holder.name!r} that has been revoked")


def _certificate(bundle: Bundle, place: str) -> x509.Certificate:
    try:
        return x509.load_pem_x509_certificate(bundle.files[place])
    except ValueError:
        raise UserError(f"{place} is not a certificate") from None
