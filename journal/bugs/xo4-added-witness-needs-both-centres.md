# XO4: a witness that was once added cannot rejoin through one centre

**Found by** the model that tested the fixes to the operator's tools.

**How it shows.** All machines knew of the witness, and it had voted. Its link to the second centre failed, and it had a power cut. It then logged "waiting until a keeper in backup knows of the witness", and did not rejoin. When that centre was lost, all records stopped, although three of five members ran and reached each other.

**Cause.** `is_added_witness` in `ledger/first_centre.py` stays true for good, as `first_centre_since` does. So `check_none_is_first` wants a keeper of each centre at every rejoin, and not only at the first.

**Fix.** The witness asks only until it has voted once. It costs nothing.

**Test.** `test_xo4_*` in `tests/ledger/test_unheard_members.py`.
