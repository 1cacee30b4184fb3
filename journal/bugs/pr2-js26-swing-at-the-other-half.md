# PR2 and JS26: a swing that only one half of a pair sees is not listed

**Found by** the tester of standbys and two centres (PR2), and by a model that read the journal and the manual (JS26).

**How it showed.** A first half could not reach one of its two concentrators for 8 s, while those stations swung by 80 mHz. It kept the vote, and no record had the swing (PR2).
A standby with a calm grid and one more station took the vote, and hid its partner's swing (JS26).

**Cause.** Only the report that had the vote was heard. A resting standby looked at one window in five, and told nobody. A window counted as whole if the half sent any report.

**Fix.**

- A resting standby looks at every window, and sends those with a swing as late reports.
- Reports and receipts are kept by half, and not by area. So one half's receipt no longer settles the other's swing.
- A report that only repeats the voting half's swings, at their kind and within a tenth of their size, gets its receipt and no revision. Any other is listed. A pair is still one witness.
- The vote goes to the half that has had more sensors with no break. The halves are compared in a window that both have closed, so a break that both have moves nothing.

**Tests.** `test_pr2_` in `tests/protocol/test_pairs.py`. The simulated standbys of all its tests now report their swings while they rest.

**Rejected.** Moving the vote alone. It comes a window late, and each half may lack another stream.

**Cost.** A resting standby now does an area's detection and ringdown fits. `docs/continuity.md` has the figure, which was 7 ms a window beside its area's 18.
`WindowClosed` and `PassedOn` each have a new last field. While a coordinator of 0.7.0 leads, it may add a version that repeats a new standby's warnings.
