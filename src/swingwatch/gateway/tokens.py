"""API tokens, of which only the hashes are stored. A session is one in a gateway's own folder."""

import fcntl
import hashlib
import logging
import os
import secrets
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import lru_cache
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

from swingwatch.config import load_versioned
from swingwatch.errors import UserError
from swingwatch.files import give_to_owner, write_durably

log = logging.getLogger(__name__)

TOKENS_FILE = "tokens.json"
REVOKED_FILE = "revoked-tokens"  # no bundle has it, so copying one here undoes no revocation
TOKENS_FORMAT = 1
MOST_SESSIONS = 100  # of one person, who may have signed in a wall of screens
TokenRole = Literal["viewer", "operator"]


class Holder(Struct, forbid_unknown_fields=True, omit_defaults=True):
    name: str
    role: TokenRole
    sha256: str
    expires_at: int | None = None

    def has_expired(self, now_s: float) -> bool:
        return self.expires_at is not None and self.expires_at <= now_s


class _TokensFile(Struct, forbid_unknown_fields=True):
    format: int
    holders: list[Holder]


def load_holders(root: Path) -> list[Holder]:
    try:
        holders = load_versioned(root / TOKENS_FILE, _TokensFile, TOKENS_FORMAT).holders
    except FileNotFoundError:
        return []
    revoked = _revoked(root)
    return [holder for holder in holders if holder.sha256.encode() not in revoked]


def add_token(root: Path, name: str, role: TokenRole, expires_at: int | None = None) -> str:
    with _changing(root) as holders:
        if any(holder.name == name for holder in holders):
            raise UserError(f"{name!r} has a token already: revoke it first")
        token = secrets.token_urlsafe(32)
        _save(root, [*holders, Holder(name, role, _digest(token), expires_at)])
    return token


def revoke_token(root: Path, name: str) -> None:
    """It also ends that person's sessions on the gateways of this folder."""
    ended = [end_sessions(own, lambda h: h.name == name) for own in root.glob("data/gateway-*")]
    with _changing(root) as holders:
        if not (digests := {holder.sha256.encode() for holder in holders if holder.name == name}):
            if any(ended):
                return
            raise UserError(f"{name!r} has no token")
        kept = [holder for holder in holders if holder.name != name]
        _save(root, kept)
        write_durably(root / REVOKED_FILE, b"\n".join(sorted(_revoked(root) | digests)) + b"\n")


def start_session(folder: Path, name: str, role: TokenRole, expires_at: int) -> str:
    with _changing(folder) as holders:
        surplus = [holder for holder in holders if holder.name == name][: 1 - MOST_SESSIONS]
        kept, token = [h for h in holders if h not in surplus], secrets.token_urlsafe(32)
        _save(folder, [*kept, Holder(name, role, _digest(token), expires_at)])
    return token


def end_sessions(folder: Path, is_over: Callable[[Holder], bool]) -> bool:
    """Returns whether there was one to end."""
    if found := any(map(is_over, load_holders(folder))):
        with _changing(folder) as holders:
            _save(folder, [holder for holder in holders if not is_over(holder)])
    return found


def _revoked(root: Path) -> set[bytes]:
    try:
        return set((root / REVOKED_FILE).read_bytes().split())
    except FileNotFoundError:
        return set()


@contextmanager
def _changing(root: Path) -> Iterator[list[Holder]]:
    """One command at a time, or each would undo the other's change."""
    folder = os.open(root, os.O_RDONLY)
    try:
        fcntl.flock(folder, fcntl.LOCK_EX)
        yield load_holders(root)
        give_to_owner(root, [root / TOKENS_FILE, root / REVOKED_FILE])
    finally:
        os.close(folder)


def _save(root: Path, holders: list[Holder]) -> None:
    content = msgspec.json.encode(_TokensFile(TOKENS_FORMAT, holders))
    write_durably(root / TOKENS_FILE, msgspec.json.format(content))


def _digest(token: str) -> str:
    return hashlib.sha256(token.encode(errors="replace")).hexdigest()


def holder_of(root: Path, token: str) -> Holder | None:
    """It follows the file, so that adding or revoking a token needs no restart."""
    if not token:
        return None
    try:
        status = (root / TOKENS_FILE).stat()
        return _holders_by_digest(root, status.st_ino, status.st_mtime_ns).get(_digest(token))
    except FileNotFoundError:
        return None
    except OSError as error:  # not remembered, so the next request reads again
        log.error("a token is refused, as the tokens cannot be read: %s", error)
        return None


@lru_cache(maxsize=8)
def _holders_by_digest(root: Path, *file_version: int) -> dict[str, Holder]:
    try:
        return {holder.sha256: holder for holder in load_holders(root)}
    except UserError as error:
        log.error("no token is accepted until this is put right: %s", error)
        return {}
