"""The parts of `bench delay`."""
