# XR2: new stores vouch that there has been no ledger

**Found by** the model that tested the fixes to the ledger. It is what remains of [JS28](js28-empty-disks-found-a-second-ledger.md).

**How it shows.** Three machines, each with a member and a store, were set up again. The fourth store, which knew of the ledger, started a few seconds after them. They had founded a second ledger by then. A served record answered 404, sequences began again at 1, and no record named a gap. With that store running, they wait.

**Cause.** `ask_stores` in `ledger/founding.py` let one store be silent, as the mark has two copies. But the stores of the replaced machines have lost theirs, and their empty answers count.

**Fix.** A keeper founds a ledger only once every store has answered. The stores copy the mark from one another, so any one that survives has it. A new store cannot tell a first start from a replacement, so no smaller set would do.

**Cost.** A first start now needs every store, as it already needed every member. `ledger status` names the silent ones, and `ledger found --accept-loss` goes ahead without them. Later starts do not ask the stores.

**Test.** `test_xr2_*` in `tests/ledger/test_founding.py`.
