# NO8, NJ31: `status --wait` passed when it should not

**Found by** a model that ran the manual's commands on release b56f6088, as separate processes. NJ31 was seen under overload before that.

**How it showed.** It succeeded while the areas could not reach one store, so the next machine's stop ended all acknowledgements. It could also exit with 0 and print "not healthy".

**Cause.** Such a store keeps up by copying from the others, which was all that the wait asked. The wait also took an area that had hung for a connected one, and its verdict came from a second look.

**Fix.** Each store counts the areas that should send to it and have no link, and the wait fails on any. It skips that while `--not-yet` names machines, whose areas may have other stores. It fails on a hung area too. The verdict is that of the wait's last look. An area that fell behind in the last minute is listed, and does not hold the wait up.

**Test.** `tests/cluster/test_spare_machine.py`.
