# TM22: areas that returned one by one spent a window's turns, and the emergency came 8 minutes later

**Found by** the model that tested the second set of fixes to coordination. It is a hole in the fix of [PC7](pc7-swing-lost-in-a-long-cut.md), and needs no liar.

**How it showed.** Ten of 24 honest areas (f = 7) were cut off for 100 s, and swung at 80 mHz meanwhile. Their five machines came back 1.5 s apart.
Versions 2 to 5 were written within 3 s, all unconfirmed. The confirmed notice and the emergency came when the windows were 10 minutes old.

**Cause.** A window saved its turns up, and spent one as soon as any report was new. An old window had four, with no time between them, and the next came at 596.9 s.

**Fix,** in `protocol/revisions.py`.

- Saved turns are spent as far apart as they came: 2, 10 and 44 s. A new turn is still used at once, so no report waits longer than liars could already make it wait.
- Reports that would confirm a swing skip that wait, once for each window. After 60 s no refit can be ordered, so they then take a version that no refit has used, and need no turn.
  That takes more than f areas at one frequency, so liars alone cannot do it. `awaits_confirmation` finds it out without listing any notice, at most twice a second for a window.
- A turn that found nothing comes back when the window is 60 s old. Otherwise three slow areas with nothing to say would leave one turn. It does not if the window has
  over ten notices, as liars could then double the leader's work.

The same model's lead was real too: a failover at the last turn, with 30 s of no ledger, lost the waiting swings for good. A failover alone did not. Reports, and the ledger's unsealed records, are now kept for 660 s. The last turn stays at 596.9 s.

**Tests.** `tests/protocol/test_turns.py`.

**Measured.** The case that showed it, once more on real nodes: the swing was confirmed at 105.6 s, as the eighth area returned, and the emergency came with it. It was 618 s. All ten areas were in the records at 112.6 s.

The first fix of PC7 had not been tried with liars at 1,000 areas. In one process, 100 liars handed over two reports of four swings each for 295 old windows. The reports took 25 MB.
Revising every window took 25 s of processor time, in steps of one window and at most 0.23 s. A new leader took 15 s to find that nothing was left, in steps of at most 0.08 s. Real nodes were not tried.

**Rejected.** Spacing alone: if areas return 20 s apart, the turns are gone before the swing is confirmed. A version at once for each confirmed notice that grows: every further witness
raises the confirmed size a little, so that would spend the turns as before. Giving a recent window a refit's version: it could then lose its turn at 56.9 s.

**Cost.** A late swing that confirms nothing can wait up to 44 s where a saved turn took it at once. Coordinators and etcd hold a tenth more.
The cut in the test of what is left of PC7 is 12 minutes, as 11 are now within reach.

**What no fix can end.** A window has six revisions. Whatever their times, reports that each come just after one can use up all but the last, and the next must wait for that.
