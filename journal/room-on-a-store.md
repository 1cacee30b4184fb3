# The room on a store

## The problem

Three rules gave a store's need, and they disagreed. `init` allowed for a lost store but not for standbys. The shares allowed for standbys, but divided each disk among all areas. `status` counted only what the store took at that moment. So disks of the size that `init` printed [refused samples with a third free](bugs/ns3-shares-under-the-need.md), and disks that `status` called large enough [filled up when a store was away for 75 s](bugs/ns2-takeover-fills-disks.md).

## One rule

`Duty.load` in `archive/duties.py` takes the areas' sizes, and gives the most that one store must hold. That is its own areas, those that it takes over after the worst loss of one machine or one centre, and the most that f liars can add. `init` and the shares give it the areas' `pmus`. `status` gives it the measured rates, which the stores now tell each other.

| Option for standbys | Verdict |
|---|---|
| Let a pair's halves share one share | A lying half would use up the honest half's room. Not built. |
| Shrink every share, as before | It is right only if the disk grows to match. With one area of unknown size, it could also halve a stated area's share on a disk of any size. |
| **Count a second copy of the f largest pairs in the need** | Chosen. For areas of 11, 6, 1 and 1 PMUs and an f of 1, `init` asks for 969 MB where it asked for 608. |

An area may write to any store, since spare stores stand in for its homes. So the f largest areas that a store does not hold count too. Where a few areas have most of the PMUs, more stores therefore lower the need only a little. Refusing such areas would lower it further, but would stop their acknowledgement when two homes are lost.

## New samples come first

A store copies an absent store's areas only while its free room exceeds what its own areas will still add, and one slot more. It goes by each half's measured rate or its fullest slot, within its share, so a liar cannot keep more free than it could fill.

A store frees such copies by rewriting a slot, which takes room. It may use half of the reserve for that. But a fleet's slot is ten times the reserve, so a store that lacks the room also keeps what expiry frees next, and refuses samples until then.

Our first version kept one slot free whenever the store had other stores' areas. That took the room from shares that had already been promised, and `test_liars_that_flood_in_turn_*` showed honest areas being refused.

## What is left

With three sites, the need covers the loss of one machine and not of a site. The other two sites go on acknowledging, and make third copies only as far as they have room.
