# FL5: a download is very slow if its samples are only in the other centre

**How it shows.** Two minutes after a cut of ten, we asked the returning centre's gateway for 6 s of an area of 142 PMUs, from the time of the cut. It had not finished after 45 s. An earlier check saw two downloads give nothing for 20 s. The other centre's gateway has those samples at hand.

**Cause.** Areas and repair use several connections on a long link, but a gateway uses one. At 100 ms and 1% loss that carries 0.18 MB/s at best, and less on a full link. We read this from the code, and did not rule out a further cause.

**A possible fix.** The gateway could use [stripes](../long-links.md#several-connections) too. The stores' answers would then need a pace, or a large download would push new samples off the link.

**Test.** `test_a_gateway_reads_a_far_store_over_several_connections`.
