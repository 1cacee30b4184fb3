"""What the local fit would do without each of its parts, and the best that any could do."""
