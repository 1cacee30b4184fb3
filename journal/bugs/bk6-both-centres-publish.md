# BK6: after a change of `first_centre`, both centres can be promoted, and publish

**Found by** the model that tested changes, backup, restore and upgrade in 0.7.0.

**How it showed.** One centre still had the operator's bundle from before the change. With the link cut, `ledger promote` succeeded in both centres with no `--fenced`, and 46 windows got two records.

**Cause.** Only the command checked who needs `--fenced`, by the bundle that it was given. The keepers took any order.

**Fix.** The keepers decide, by [the rule for a change of the first centre](../centres.md#changing-the-first-centre). The command asks them before it stops anything, and they check the order again.
They give their answer in the field that a command of 0.7.0 reads, so that command is held back too.

**Not taken.**

- Each keeper goes by its own settings. A change that has reached only the new first centre then lets both go.
- Consent to the centre's name alone. A keeper that missed a change and its undoing would keep a consent that the other centre has withdrawn.
- Consent to one version of the settings. Any bundle that is copied during a cut would then take the first centre's right away.

**Test.** `test_bk6_*` in `tests/ledger/test_centres.py`.

**Cost.** Half-way through such a change, both centres may need `--fenced`. So does a first centre whose keepers have all restarted since they last heard the other. The configuration has one more key.
