# FL3: with two centres, a third of a store's rebuild crosses the link

**How it shows.** For a fleet of 5,000 PMUs and 20 days, that is 7 TB. At the 35 Mbit/s that its link has to spare, it would take 18 days. Meanwhile those samples have two copies, both in the other centre.

**Cause.** Each area has three copies, so one centre has only one of them. If that store is erased, its neighbour has nothing to give.

**Why it is open.** A fourth copy would end it, for a third more disk. It would also move samples in every upgrade: [stores-speed.md](../stores-speed.md#at-the-fleets-size).

**Test.** `test_an_erased_store_refills_without_the_link_whichever_it_is`.
