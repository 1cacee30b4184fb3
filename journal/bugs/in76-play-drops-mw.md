# IN76: `up --play` dropped powers that were given in MW

**Found by** the model that tested the third set of fixes to the readers.

**How it showed.** `analyze` raised an emergency of 62 MW, and `up --play` said `quiet` on the same file.

**Cause.** Frames carry power as a voltage and a current. Without a voltage, an angle or Mvar, the current was NaN.

**Fix.** The playback stands in 0 Mvar and 100 kV for what is lacking, with an angle that turns by a quarter in each frame. An angle that turns so fast is used neither for a frequency nor for a flow of energy, so such a terminal names no source, as in `analyze`. An angle made from the frequency was not taken, because it would name a source from half of the formula.

**Test.** `test_in76_*` in `tests/simulator/test_sensors.py`.

**Cost.** Waveforms and replays of such a run show the stand-ins. A station with MW and an angle but no Mvar no longer has its coarse frequency refined from that angle.
