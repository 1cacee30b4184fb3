"""Simulated hours of load noise, and the rows on which the ambient networks are fitted."""
