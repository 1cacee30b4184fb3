"""What each mode's damping goes with: docs/results.md."""
