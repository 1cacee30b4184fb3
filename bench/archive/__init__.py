"""The parts of `bench archive`, and the ways of storing samples that lost."""
