"""Each test here shows a bug that is still open. The README lists them."""
