"""When certificates stop working: by their dates, and by lists of those that are revoked."""

from collections.abc import Iterable
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

RENEWAL_NOTICE = timedelta(days=90)
RENEWAL_ADVICE = "run `init --renew`, and install the new bundles"
# A machine whose clock is wrong must still accept a list.
ALWAYS = datetime(2000, 1, 1, tzinfo=UTC), datetime(9999, 1, 1, tzinfo=UTC)


def read_certificate(path: Path) -> x509.Certificate:
    return x509.load_pem_x509_certificate(path.read_bytes())


def first_expiry(root: Path) -> datetime:
    paths = (root / "certificates").glob("*/*.pem")
    return min((read_certificate(path).not_valid_after_utc for path in paths), default=ALWAYS[1])


def renewal_notice(expiry: datetime) -> str | None:
    if (left := expiry - datetime.now(UTC)) > RENEWAL_NOTICE:
        return None
    verb = "expires" if left > timedelta(0) else "expired"
    return f"{verb} on {expiry:%Y-%m-%d}: {RENEWAL_ADVICE}"


def revocation_list(
    serials: Iterable[str], issuer: x509.Name, key: ec.EllipticCurvePrivateKey
) -> x509.CertificateRevocationList:
    entry = x509.RevokedCertificateBuilder().revocation_date(ALWAYS[0])
    entries = [entry.serial_number(int(serial, 16)).build() for serial in serials]
    draft = x509.CertificateRevocationListBuilder(issuer, *ALWAYS, [], entries)
    return draft.sign(key, hashes.SHA256())
