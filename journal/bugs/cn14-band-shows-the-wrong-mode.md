# CN14: a named band shows the wrong mode's damping

**Found by** the model that tried the console as an operator would.

**How it shows.** A band that holds modes of 7.2% and 5.6% says "latest 7.2%".

**Cause.** `_history` in `history/baselines.py` takes the first reading of the newest period, which is that of the lowest frequency.

**Fix.** A named band goes by its least damped reading in each period, as the C37.118 output does. That holds for the chart and the usual band too, where the median of two modes was the figure of neither. The legend gives the latest figure's frequency and age.

**Test.** `test_cn14_*` in `tests/gateway/console/test_screens.py`, and `test_a_named_band_goes_by_*` in `tests/gateway/history/test_baselines.py`.

**Cost.** The better mode of such a band is not in the baselines. Each history has one more field, `latest_start`.
