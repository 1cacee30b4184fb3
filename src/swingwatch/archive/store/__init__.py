"""A store node: what it keeps on its disk, whom it serves, and how it repairs itself."""
