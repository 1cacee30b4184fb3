"""What a window costs an area."""
