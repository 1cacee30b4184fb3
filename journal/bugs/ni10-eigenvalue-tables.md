# NI10: tables of eigenvalues are refused or misread

**Found by** a model that tested streams, recordings and tables as a user would.

**How it showed.** A column of words refused the table, and a row whose `imag` was `2.5133j` was dropped.

**Cause.** Each other column was taken for a shape, and only the real part of `imag` was read.

**Fix.** Columns of words are named and left out, rows of totals are skipped, and `imag` may have its j. Any other complex figure is refused. The table keeps its own reader, since that finds the separator from the headings and must read complex numbers.

**Tests.** `tests/offline/test_eigenvalues.py`.
