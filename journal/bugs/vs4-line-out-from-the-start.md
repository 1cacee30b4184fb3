# VS4: a line that is out when its area starts makes an emergency of an alert

**Found by** the tester of the fixes of detection, a model. It is another form of CT1, and 0.7.0 has it too.

**How it showed.** An open line of 230 kV read 500 V induced, with 30 V of low-pass noise. A neighbour's swing of 8 mHz and 15 MW was raised as an emergency of 2.8 to 5.7% of voltage, in 3 of 3 runs. At 0 V it is an alert.

**Cause.** With no live level known, `_drop_dead` in `detection/dead_voltages.py` takes a voltage for dead only if its noise is nearly white. The induced voltage so becomes that station's live level.

**Fix.** A voltage whose ambient level is over 0.15% counts towards another signal's swing only if it stands out from that level, as a swing of its own would have to.

**Rejected.** A looser test of the noise's spectrum would still pass a fainter or smoother noise.

**Test.** `test_vs4_` in `tests/estimator/detection/test_every_signal.py`.

**Cost.** On so noisy a live bus, a swing under four times its ambient level has no size in voltage.
