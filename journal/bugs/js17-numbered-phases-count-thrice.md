# JS17: numbered phases count as three lines

**Found by** a model that read the journal and the manual for flaws, and then tried them.

**How it showed.** A stream's phases that are named `V1` to `V3` and `I1` to `I3` count as three lines, each with the whole power.

**Cause.** A stream is wired by its names, and only the angles tell these from three lines.

**Fix.** [OU5's](ou5-lettered-units-as-phases.md). Three lines at one bus add up to nothing too, so numbered currents must also be of like size, or have three voltages 120° apart.

**Tests.** `test_ou5_js17_` in `tests/phasor/codec/test_trios.py`.

**Cost.** Three lines named `I1` to `I3`, beside one voltage, are taken for phases while they are of like size and 120° apart.
