# IN23: fillers were taken as measurements

**Found by** the model that tried files as a user would make them.

**How it showed.** A filler of −9999 MW raised two emergencies of over 2,000 MW.

**Cause.** Any plain number was accepted.

**Fix.** `readers/fillers.py` knows three signs. Nines such as −999 are always missing. So is a value that keeps coming back, far from all the others of its column. So is a run of one value that the signal jumps into and back out of. A simulator's steady state before a fault has no jump into it, and stays. Taking every such run of two samples was tried, and took spikes from the ISO New England recording that are better mended.

**Test.** `test_in23_*` in `tests/offline/test_user_files.py`, and the neighbouring cases in `tests/phasor/readers/test_guesses.py`, the seeded mix in `tests/phasor/readers/test_mixed_forms.py`.

**Cost.** It took a pulsing load for fillers, until IN66 narrowed which values count. A true value of exactly −999 or 9999 is lost. A filler that is not nines stays if it only begins or ends the file.
