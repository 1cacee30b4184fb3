# PK1: a command given as root left files that the service could not read

**Found by** the model that tried the units under systemd.

**How it showed.** The manual says to revoke a token in a hurry with `--dir /var/lib/swingwatch`. Under a umask of 077, root then left a `tokens.json` that only root could read, and the gateway answered 401 to every token.
By the code, `up --apply` as root did the same to a new area's key under any umask, and either command could make `logs/security` before the gateway did.

**Fix.** These commands now give what they write to the owner of the folder, by the function that `restore` already had. Taking the owner's identity was rejected, since that user may be unable to reach the folder or the description.

**Test.** `tests/cluster/test_service.py`.
