"""Simulated dangers and harmless trouble, from which the odds of a swing are learnt."""
