# ES16: refits lacked the history, and published a wrong mode

**Found by** the tester of the estimates, a model. AD28 is the same bug.

**How it showed.** With every stream 12 s late, all answers came from refits. A ringdown over a steady tone was published as a mode of 5.5%, for a true 7.0%.

**Cause.** A refit was judged with the history that the first versions had left. They had no votes, so the tone was never known.

**Fix.** Windows are refitted oldest first. A refit hands its own history on to the next window, and past any that had no votes (`Background._hand_on`).

**Tried.** Handing it on to the next window alone, with the newest refitted first. The chain broke whenever the ambient solve made one refit wait, and the wrong mode came back. It also
broke when only refits that were written handed theirs on, as one that still withholds the tone is not written.

**Test.** `test_refits_hand_the_swings_history_on` in `tests/protocol/test_late_streams.py`.

**Cost.** After a long stall, the newest windows get their refits last.
