"""Small C loops for measured hot spots. They hold no rule."""
