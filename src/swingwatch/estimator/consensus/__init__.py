"""Resilient consensus ADMM on the shared polynomial."""
