# IN2: a power or voltage near 50 or 60 became a station

**Found by** the trials of files as a user would make them, by a model.

**How it showed.** Columns of 49 MW or 57.7 V doubled the areas and raised a "Split grid" emergency.

**Cause.** Any unlabelled column within 2.5 Hz of 50 or 60 joined the frequencies.

**Fix.** Beside labelled frequencies, an unlabelled column must vary, and have the level of one of them. If its station has a frequency already, it must also have at most twice that one's range. Without any label, islands may differ in level, so only a column such as `Ash_P` beside `Ash` is checked. A frame rate and a nominal frequency are other quantities. A warning names what is left out. In a table with no labels and unrelated names, a column that never comes within 0.5 Hz of the rest is refused until it has a unit or `--unit hz` is given. One that is closer, such as 49.8 MW, or that drifts smoothly into that range, still becomes a station unless its heading names its quantity, and can raise a false emergency. Its noise might give it away, but a noisy sensor looks the same. IN68 mended headings such as `Tie MW`, and noisy columns that are further off.

**Test.** `test_another_quantity_near_50_or_60_is_no_station` and the seeded mix in `tests/phasor/readers/test_mixed_forms.py`.

**Cost.** An unlabelled station in another island than all the labelled ones is left out, with a warning. An unlabelled island that is far off from the first row to the last needs `--unit hz`.
