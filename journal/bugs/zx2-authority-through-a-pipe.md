# ZX2: `--ca` no longer took a pipe

**Found by** the model that tested the fixes to access before 0.8.0. It was never released.

**How it showed.** `download --ca <(cat authority.pem)` failed. A file with all of Debian's authorities also printed a library's warning.

**Cause.** [JS36's fix](js36-old-clients-accept-a-revoked-key.md) read the file before TLS did.

**Fix.** Only a regular file is read for that, with warnings off. Nothing else was tried.

**Test.** `test_zx2_*` in `tests/gateway/api/test_revoked_keys.py`.

**Cost.** A client that gets its authority through a pipe does not heed learnt revocations.
