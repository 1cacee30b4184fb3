"""What a client has heard from gateways of the certificates that its authority has revoked."""

import warnings
from contextlib import suppress
from pathlib import Path
from typing import Any

from cryptography import x509
from cryptography.hazmat.primitives import hashes

from swingwatch.net.tls import authority_name
from swingwatch.system.files import cache_folder

_heard: set[str] = set()  # for a user whose cache cannot be written


class LearntRevocations:
    """One empty file for each in the user's cache, so that clients need no lock to share them."""

    def __init__(self, authority: Path) -> None:
        """It heeds only a cluster's own authority in that PEM file."""
        name = authority_name("cluster")
        self.signers: list[x509.Certificate] = []
        if not authority.is_file():  # a pipe can be read only once, and TLS needs it
            return
        # A form that only OpenSSL reads is not ours, and nor is one that draws a warning.
        with suppress(ValueError), warnings.catch_warnings(action="ignore"):
            trusted = x509.load_pem_x509_certificates(authority.read_bytes())
            self.signers = [c for c in trusted if c.subject.rfc4514_string() == f"CN={name}"]

    def __contains__(self, serial: Any) -> bool:
        marks = {_mark(signer, serial) for signer in self.signers}
        with suppress(OSError, RuntimeError):  # the user may have no home
            return not _heard.isdisjoint(marks) or any((_folder() / m).exists() for m in marks)
        return False

    def learn(self, published: bytes) -> None:
        """Raises ValueError if that holds no list. Nothing is forgotten, so an old one is safe."""
        listing = x509.load_pem_x509_crl(published)
        for signer in self.signers:
            key: Any = signer.public_key()
            for entry in listing if listing.is_signature_valid(key) else ():
                if (mark := _mark(signer, entry.serial_number)) not in _heard:
                    _heard.add(mark)
                    with suppress(OSError, RuntimeError):
                        _folder().mkdir(parents=True, exist_ok=True)
                        (_folder() / mark).touch()


def _mark(signer: x509.Certificate, serial: int) -> str:
    return f"{signer.fingerprint(hashes.SHA256()).hex()}-{serial:x}"


def _folder() -> Path:
    return cache_folder() / "revoked"
