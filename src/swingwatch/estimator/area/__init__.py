"""What an area works out from its own samples: questions 1 to 3."""
