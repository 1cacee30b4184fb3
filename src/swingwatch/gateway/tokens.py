"""API tokens. Only their hashes are stored."""

import hashlib
import logging
import secrets
from functools import lru_cache
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

from swingwatch.config import load_versioned
from swingwatch.errors import UserError
from swingwatch.files import write_durably

log = logging.getLogger(__name__)

TOKENS_FILE = "tokens.json"
TOKENS_FORMAT = 1
TokenRole = Literal["viewer", "operator"]


class Holder(Struct, forbid_unknown_fields=True):
    name: str
    role: TokenRole
    sha256: str


class _TokensFile(Struct, forbid_unknown_fields=True):
    format: int
    holders: list[Holder]


def load_holders(root: Path) -> list[Holder]:
    try:
        return load_versioned(root / TOKENS_FILE, _TokensFile, TOKENS_FORMAT).holders
    except FileNotFoundError:
        return []


def add_token(root: Path, name: str, role: TokenRole) -> str:
    holders = load_holders(root)
    if any(holder.name == name for holder in holders):
        raise UserError(f"{name!r} has a token already: revoke it first")
    token = secrets.token_urlsafe(32)
    _save(root, [*holders, Holder(name, role, _digest(token))])
    return token


def revoke_token(root: Path, name: str) -> None:
    holders = load_holders(root)
    if all(holder.name != name for holder in holders):
        raise UserError(f"{name!r} has no token")
    _save(root, [holder for holder in holders if holder.name != name])


def _save(root: Path, holders: list[Holder]) -> None:
    content = msgspec.json.encode(_TokensFile(TOKENS_FORMAT, holders))
    write_durably(root / TOKENS_FILE, msgspec.json.format(content))


def _digest(token: str) -> str:
    return hashlib.sha256(token.encode(errors="replace")).hexdigest()


def holder_of(root: Path, token: str) -> Holder | None:
    """It follows the file, so that adding or revoking a token needs no restart."""
    try:
        status = (root / TOKENS_FILE).stat()
    except OSError:
        return None
    return _holders_by_digest(root, status.st_ino, status.st_mtime_ns).get(_digest(token))


@lru_cache(maxsize=1)
def _holders_by_digest(root: Path, *file_version: int) -> dict[str, Holder]:
    try:
        return {holder.sha256: holder for holder in load_holders(root)}
    except (UserError, OSError) as error:
        log.error("no token is accepted until this is put right: %s", error)
        return {}
