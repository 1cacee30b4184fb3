"""Hours of an ordinary grid, scored as an operator sees them."""
