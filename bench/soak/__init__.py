"""A cluster that runs for hours while its machines restart in turn."""
