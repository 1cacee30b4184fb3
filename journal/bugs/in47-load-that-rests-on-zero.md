# IN47: a load that rests on exactly 0 MW is taken for lost samples

**Found by** the model that fixed IN66, as what that fix leaves.

**How it showed.** A load that is switched between 110 MW and exactly 0 loses its samples at 0, so its swing gets no notice. A warning names the column and the value.

**Cause.** The fix for IN23 takes a run of zeros that a signal jumps into and out of as fillers.

**What was tried.** Asking that the station's other columns stop too does not tell the two apart. The outages of IN23 and IN69 fill only the MW with zeros, and those of IN23 come at even intervals. So one file can mean either, and keeping the zeros brings back their false oscillations.

**Fix.** Such a file is refused, with the column and the option `--zeros` that settles it. That is only where the two readings differ in their result: five runs of zeros come at an even pace (see IN86), and the station's frequency is not lost with them. Other zeros are lost samples, as before.

**Test.** `test_in47_*` in `tests/phasor/readers/test_doubtful_tables.py`.

**Cost.** A file whose link drops its powers alone at an even pace needs `--zeros lost`. A column with zeros is read once more. A live stream cannot be refused, so there a current of exactly 0 still counts as lost, and such a load is seen only in the frequency or on another line.
