"""An area's own estimate from minutes of load noise. docs/ambient.md gives the method."""
