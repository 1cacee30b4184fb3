# Each signal's own rate

**The problem.** The readers knew each column's rate, but lost it in resampling. Sizes were then corrected by the area's fastest source (ZT4), a power of one value a second
gave 4 MW for a swing of 40 (ZI3), and five values a second certified a tone of 4.5 Hz at 0.5 Hz (JE14).

**The choice.** A signal's `Readings` carry its rate, and `estimator/area/rates.py` gives each row of detection its own. The beat of its values can only lower that.

- Below half of the rate, a size is divided by what resampling, holding or straight lines left of it.
- Within 0.5 Hz of half the rate, the swing is fitted together with its image. Within 0.04 Hz the two cannot be parted, and the size is a lower bound.
- Above half of the rate, the row gives no size.
- With under 9 values a second, an area gives no vote under 1% of damping. The notice still names both frequencies.

| Option | Outcome |
|---|---|
| A sharper filter, so that no correction is needed | To pass 4.85 Hz at 10 values a second it must be over 10 s long, and a window's newest samples would be spoilt. It was not built. |
| Keep the size of the row in which the swing was found | A held power is often the loudest row. It read 15 MW, and a line-filled one 5, for 40. Now a guessed rate removes a size only if the swing's mirror image is larger. |
| Interpolate slow tags, and correct as if they had been resampled | 40 MW at 1.9 Hz, with 5 values a second, read 28.7. Tags with an even rate now go through the one resampler. |
| No votes at all under 9 values a second | Ringdowns of historians' exports would be lost. A fast mode that decays has an image that is damped several times as much, so only lasting ones are in doubt. |

A square wave looks just like a source that is held at twice its frequency. So a rate that is only guessed corrects nothing at whole multiples of half of it.
