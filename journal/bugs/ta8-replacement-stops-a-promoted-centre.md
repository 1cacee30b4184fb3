# TA8: a replacement at a new address stops a promoted centre

**Found by** the model that tested the operator's tools.

**How it showed.** One machine of a lost centre was replaced at a new address, and started first, as the manual says. The loop broke there, and 41 windows were missed until the survivors got their bundles. At the old address, records went on.

**Cause.** Once the new member votes, `promote` in `ledger/members.py` ends the promotion. `BothCentres` in `ledger/centres.py` then wants an answer from that centre, and probes only the old addresses.

**Fix.** When a member of two centres with no witness does not answer, a client asks etcd where its members are, and probes there. The member must still prove its name. Keeping the promotion until all know the address would have needed every coordinator's and gateway's word. While a member is down, it costs each client two small requests a second.

**Test.** `test_ta8_*` in `tests/ledger/test_centres.py`.
