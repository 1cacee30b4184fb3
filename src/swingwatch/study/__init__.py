"""A historian's archive, analyzed once and kept. docs/evaluate.md describes it."""
