# A PMU on a dead line

**The problem.** Two real disturbances, each seen by about 200 PMUs, had PMUs on switched-out lines. One had 1 kV of induced voltage, whose ripple
raised "Sustained oscillation, 1.36% of voltage" although the map gave its rating (GO2). Others read tens of volts with 0.3 to 0.6 Hz of coloured noise, and made a swing of 75 mHz read 241 (GO4).
Three places each judged one signal: a line's power by its voltage's level, a voltage by its noise in detection, and a frequency by its own spectrum. None told the others.

**The choice.** `phasor/liveness.py` decides from the voltage, where samples are cut out of a stream or a table. Every estimator, the sensors' states and the pictures then see the same gaps.
It uses only the span's own frames, so that `audit` finds what the area did. The rules are in [the manual](../docs/signal-map.md#a-pmu-on-a-dead-line).

| Option | Outcome |
|---|---|
| Decide in the area's monitor, which remembers levels | The ambient trace, the drafts of fits and `audit` read samples without it, so they would keep the noise. |
| Store a learnt rating in the map, as is done for phases | Every stream would change its configuration just after it starts. |
| Call every voltage under 5 kV dead | Sensors at 120 V, secondary volts, and streams that send kV or per unit as volts would all be lost. |
| Call it dead by its noise alone, at 0.2% | Published test data often has 45 dB of signal to noise, which is 0.56%. So a low limit needs a second sign, which is a far higher voltage beside it. |
| Always let the frequency follow a noisy voltage | One bad transformer would cost a sound frequency. An angle's noise is as large as its magnitude's relative noise, so a frequency that is taken from noise is never smooth. |

These options were weighed by reasoning and on the made-up lines of `tests/phasor/test_dead_lines.py`. The real recordings were not at hand.

**A swing is not noise (NI4), and an opened line rings (NI5).** Two rules came later, and were tried only on the made-up signals of `tests/phasor/test_liveness.py`.

| Option | Outcome |
|---|---|
| Judge a frequency by the median of its spectrum, as the voltage is | Not tried. A dead line's noise is coloured, and may have little power at a quarter of the rate. |
| Judge it by the 80th percentile of its steps' spectrum | **Chosen.** It keeps all 20 swings of the test live, and all 8 coloured noises dead. The first form allowed a tenth of the mean power for lost frames, and called 50 mHz at 8 Hz dead with 5% lost. The allowance is now larger, and only for a tone. |
| Know an opened line by its current | Not tried. A PMU may have no current, and an idle feeder on a live bus has none either. |
| Know it by a frequency over 0.5 Hz from nominal, with a voltage that falls and never comes back | **Chosen.** A fault, a falling frequency and pole slips stay live in the test. It takes two seconds of ringing, and misses a line that rings within 0.5 Hz of nominal. |

**What stays elsewhere.** Detection still remembers each voltage's level, for a line without a rating that was switched out before the window and has a steady induced voltage. It drops only that voltage.
A frequency with no voltage beside it is still cleared if it is wild. That test asked for a median power of a third of the mean, which coloured noise misses, and now asks for a tenth.
