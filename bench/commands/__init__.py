"""One module a benchmark; `swingwatch bench NAME` runs it."""
