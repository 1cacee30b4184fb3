"""What each mode's damping goes with: docs/associations.md."""
