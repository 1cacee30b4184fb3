"""Every tuned constant, with its unit and what set it."""
