# NW9: the range of a healthy mode spans 5% for 20 minutes

**Open.** **Found by** the model that tested the console.

**How it shows.** A quiet mode of 6.5% straddled 5% in all 41 records. After 20 minutes of samples, it does so on 9 of 12 grids at 0.17 Hz, and on none of 20 at 0.5 Hz.

**Cause.** A damping is known to about one part in the square root of the times of decay that were seen. At 0.17 Hz, 20 minutes hold 83 of them, so even an ideal interval only just clears 5%. Ours also allows for a fall.

**Test.** `test_nw9_*` in `tests/known/test_ambient.py`.
