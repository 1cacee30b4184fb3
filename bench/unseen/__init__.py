"""A generator that no fitted model is trained on, and scorers that use only what users get."""
