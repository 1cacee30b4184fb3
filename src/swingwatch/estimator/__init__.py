"""Conditioning, Prony, ADMM, resilience and the witness rule: arrays in, arrays out."""
