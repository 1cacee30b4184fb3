"""A fleet in two centres, which is patched and loses a centre."""
