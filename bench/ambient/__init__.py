"""Trials of the ambient series, and the estimators that it is compared with."""
