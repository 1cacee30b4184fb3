# CO30: a leader of 0.5.0 dropped `earlier_swings` in its revisions

**Found by** the model that tested the fix of PC7.

**How it showed.** During an upgrade, a failover went to a coordinator of 0.5.0. Its revisions lacked the list, so no standing record told the swing.

**Cause.** Release 0.5.0 does not know the field, and the area already had its receipt.

**Fix.** Each coordinator says in its beats that it keeps the field. A leader lists nothing while another's last beat did not say so, and the areas keep their swings meanwhile.

**Test.** `test_co30_*` in `tests/protocol/test_owed.py`.

**Cost.** Such swings are told only once the coordinators are upgraded. One of 0.5.0 that the leader has never heard can still drop a list.
