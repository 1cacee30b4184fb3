# DR14: a certificate that is renewed at its absolute path is not presented

**Found by** the model that reviewed the design of 0.7.0.

**How it showed.** The gateway went on with the old certificate after the steps for a change.

**Cause.** It was read again only with a new version, and a file outside the bundle raises none.

**Fix.** The gateway looks at both files every second. While they do not fit each other, it keeps the old certificate. The warning of expiry is still only for the cluster's own certificates.

**Test.** `test_dr14_*` in `tests/cluster/test_new_settings.py`.

**Cost.** Two `stat` calls a second.
