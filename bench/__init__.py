"""Benchmarks, and the designs that lost. It is not part of the wheel."""
