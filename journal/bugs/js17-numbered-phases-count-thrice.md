# JS17: numbered phases count as three lines

**Found by** a model that read the journal and the manual for flaws, and then tried them.

**How it showed.** A stream's phases that are named `V1` to `V3` and `I1` to `I3` count as three lines, each with the whole power.

**Cause.** A stream is wired by its names, and only the angles tell these from three lines.

**Fix.** It is open. OU5's file has a design.

**Tests.** `test_js17_` in `tests/known/test_inputs.py`.
