# XI5: three feeders are taken for phases

**It is no longer silent, and the rest cannot be known.** Three balanced lines send the very frames of one line's phases, so they are read as one. The other two are named, and their station counts as unwatched until a map settles it. That cure did not work at first: given the `quantity` `current`, the two were still phases, which lacked a voltage. They are now lines. `test_xi5_` in `tests/phasor/codec/test_trios.py` shows both. One very unbalanced line with such names is read as three, which the map marks as assumed. The rest of this page has the two attempts before that.

**Found by** the model that tested the fixes to the inputs.

**How it showed.** One bus had `FEEDER A` to `C` with 200, -150 and -50 MW, and 0, 110 and -110 Mvar. A swing of 16 MW between B and C was `quiet`, with no warning. With 30 Mvar in place of 110 it was found. The earlier list of words found both.

**Cause.** `Trios.verdicts` in `phasor/codec/trios.py` knows that three lines add up to nothing too, but asks for a further sign only of numbered currents. For lettered ones the angles overrule both the word `FEEDER` and unlike sizes.

**Fix.** It is partly fixed. Lettered currents of unlike size overrule their names only if they are within 10° of 120° apart. Otherwise the names decide, as before the fix of OU5. Such currents named `LINE A` or `GEN A` are thus still phases, as in 0.7.0. An unbalanced line of three wires gives the same values.

**Tests.** A row of `test_ou5_js17_` in `tests/phasor/codec/test_trios.py`. The open part is in `tests/known/test_inputs_rarer.py`.

**Rejected.** Asking for like sizes always. That makes three lines of a feeder whose phases carry 100, 60 and 150 MW.

**Second fix, in part.** Where the angles were unclear, lettered currents are now lines if each is over 100 A at a transmission voltage, and their negative sequence would be over 20%. Of 600,000 random trios of lines that add up to nothing, the share that was left to the names or taken for phases fell from 20.6% to 9.1%. No verdict count changed among 600,000 random lines of three phases with up to 20% of unbalance. Currents named `Current A` stay phases. `test_xi5_` and a row of `test_ya5_` in `tests/phasor/readers/test_table_phases.py` show it for tables.

**Its cost.** A loaded transmission line that stays more unbalanced than that, and is named `LINE A` to `LINE C`, becomes three lines until a map says otherwise.

**What no fix can reach.** Three lines that are nearly balanced give the very frames of one line's phases, under the same names. A refusal of those would stop every ordinary line with such names. Only a map can tell.
