"""The real state machines on a simulated network and clock, so that one seed repeats a run."""
