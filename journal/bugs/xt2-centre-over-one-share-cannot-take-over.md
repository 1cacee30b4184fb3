# XT2: a centre that refuses a few areas cannot take over for the rest

**Found by** the model that tested the later fixes to the stores.

**How it shows.** One large area of four had used up its share of the backup centre's disks, which were 60% free. The main centre was then lost. No area's samples were acknowledged in the 44 s of the case, and `acknowledged` answered 503. Release 0.7.0 went on for the other areas after 6 s.
Before the loss, the main centre also stopped going alone after about 15 s, and began again 5 s later.

**Cause.** Since the fix of [RB2](rb2-one-centre-over-its-shares.md), over f refused areas make the other centre go on alone for all areas. The backup stays marked while that lasts. The fix of JS24 does not apply, as `Marks._are_final` takes no poll of a store that is alone. A store that is no home of the area is then not asked, so its `lacks_shares` lapses.

**Fix.** The fix of RB2 is undone, since that bug is the lesser: the areas that are refused keep their samples, and `status` names them.

**Test.** It has none of its own, as the code that it needed is gone.
