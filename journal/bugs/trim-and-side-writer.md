# A trim could drop a batch, and a side writer could stay busy

**Found by** a model that read the code. Neither was seen in a running cluster, and tests show both.

**The trim.** A store rewrites an expired slot to keep only its held samples. A held batch that came during the rewrite was not in the new file. The swap now happens only if the slot has not grown, as for surplus copies. The test is `tests/archive/store/test_trim_races.py`.

**The side writer.** After any error but `OSError`, it stayed busy, so the area never wrote that file again. It now logs every error and goes on. The test is in `tests/archive/test_power_cuts.py`.
