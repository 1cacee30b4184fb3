"""Rivals of the consensus step, and the adversary that it is measured against."""
