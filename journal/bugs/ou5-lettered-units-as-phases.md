# OU5: three lettered units are taken for phases

**Found by** the tester of public recordings and layouts, a model.

**How it showed.** The currents `UNIT A`, `UNIT B` and `UNIT C` were read as one line, so a swing of 16 MW on the second was `quiet`.

**Cause.** Any whole set of letters counted as phases.

**Fix.** The angles decide (`phasor/codec/trios.py`). An area looks at one frame of each take, and stores its verdict as rows of the map that goes with the frames. Replays and audits so read as it did. A file of frames, and `swingwatch map`, go by most of up to 500 frames.

Currents are lines if two live ones are neither 120° apart, nor of like size and 60° apart, as a reversed transformer leaves phases. The first verdict acts at once. A change needs five looks in a row, so that a fault makes none.

**Tried first.** A list of words, such as `UNIT` and `FEEDER`, missed `GEN A`, and made lines of true phases. It now serves only while no current flows.

**Rejected.** A verdict for each window would change the list of terminals within a recording.

**Tests.** `tests/phasor/codec/test_trios.py`.

**Cost.** When a verdict changes the terminals, that station's earlier power and voltage leave the window, as after any change of its map. Currents under 10 A give no verdict. A node of 0.7.0 that replays such frames gives no true power for the second and third line.
