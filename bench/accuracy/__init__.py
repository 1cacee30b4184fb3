"""Scores the estimator against simulator truth. docs/accuracy.md gives the method."""
