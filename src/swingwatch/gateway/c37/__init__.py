"""Results as an IEEE C37.118 stream, for historians and energy management systems."""
