# LY2: liars cleared the alarm of an area that had fallen silent

**Found by** the tester of lying areas, a model.

**How it showed.** One area swung by 40 mHz, a neighbour saw 1.1 mHz, and two liars copied the swing. The area was paused, and 31 s later its alarm was `cleared`. When six areas fell silent within 4 s, liars turned their emergency into one area's alert.

**Cause.** Every witness that was heard counted as saying that the swing had stopped. The witnesses came from the last confirmed window alone, which liars and one honest area can make.

**Fix.** Lost witnesses are gathered over the alarm's whole life. With those that still report the swing, more than f of them keep the alarm as it is. Fewer leave an unconfirmed alarm behind, unless over 2f areas saw the swing at a like size. Only then is it sure that the honest areas alone had a confirmed alarm, which would have cleared too. See [the design](../ending-on-evidence.md).

**Tests.** `test_ly2_*` in `tests/alarms/test_evidence.py`.

**Cost.** An area that falls silent during a swing of f + 1 to 2f witnesses leaves an unconfirmed alarm, until it is heard again or that lapses.
