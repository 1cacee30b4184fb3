"""Results for energy management systems. docs/outputs.md is their manual."""
