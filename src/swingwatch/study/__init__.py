"""A historian's archive, analyzed once and kept. docs/study.md describes it."""
