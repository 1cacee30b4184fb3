# FL5: a download is very slow if its samples are only in the other centre

**How it shows.** Two minutes after a cut of ten, we asked the returning centre's gateway for 6 s of an area of 142 PMUs, from the time of the cut. It had not finished after 45 s. An earlier check saw two downloads give nothing for 20 s. The other centre's gateway has those samples at hand.

**Cause.** Areas and repair used several connections on a long link, but a gateway used one. At 100 ms and 1% loss that carries 0.18 MB/s at best, and less on a full link. We read this from the code, and did not rule out a further cause.

**Fix.** A gateway now uses [stripes](../long-links.md#several-connections) too, and opens 32 once it must fetch from a far store. The store paces those answers, so that new samples keep their room. A download goes before a backlog and repair, and never under 150 kB/s. Other answers overtake a paced one, which is no longer taken for a sign that it was lost. The operator's commands still use one connection.

**Tests.** `test_a_gateway_reads_a_far_store_over_several_connections` and `test_a_paced_answer_is_awaited_although_later_ones_overtake_it`.
