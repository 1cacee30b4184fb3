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

**What stays elsewhere.** Detection still remembers each voltage's level, for a line without a rating that was switched out before the window and has a steady induced voltage. It drops only that voltage.
A frequency with no voltage beside it is still cleared if it is wild. That test asked for a median power of a third of the mean, which coloured noise misses, and now asks for a tenth.
