"""Question 1: what is swinging, against the area's own ambient level and with no model."""
