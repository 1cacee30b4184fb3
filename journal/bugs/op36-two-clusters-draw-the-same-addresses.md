# OP36: two clusters could draw the same loopback addresses

**Found by** a run of CI, in which a store's test could not listen.

**How it showed.** The address was in use. Nothing else explains it, but the other process was not seen.

**Cause.** Each cluster draws one of 65,000 subnets, and nothing checked it. The tests make hundreds of clusters, several at a time.

**Fix.** The process that draws a subnet reserves its name, as it does for a free port.

**Test.** `test_two_clusters_that_draw_the_same_addresses_do_not_both_get_them` in `tests/cluster/test_local.py`.

**Cost.** One more descriptor.
