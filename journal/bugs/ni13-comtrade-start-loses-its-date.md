# NI13: a COMTRADE start loses its date

**Found by** a model that tested streams, recordings and tables as a user would.

**How it showed.** A start of `09:00:4.000000` was said to be no date.

**Cause.** The pattern wanted two digits.

**Fix.** Minutes and seconds may have one.

**Tests.** `tests/phasor/readers/test_exports.py`.
