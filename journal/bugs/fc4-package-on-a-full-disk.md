# FC4: a package on a full disk answers 500

**Found by** the adapted promise rig, in [the check of 0.7.0](../check-of-0.7.0.md).

**How it shows.** A client asked for an event's package while the gateway's disk was wholly full. It got 500 with no reason, and the log got a traceback. Nothing was lost, and the gateway went on.

**Cause.** `_pack` in `gateway/report/package.py` refuses when there is too little room. But closing its zip file then writes too, and that `OSError` replaces the refusal.

**Fix.** Any error of the disk while an area is packed becomes a refusal in words.

**Test.** `test_fc4_*` in `tests/archive/test_package_forms.py`.
