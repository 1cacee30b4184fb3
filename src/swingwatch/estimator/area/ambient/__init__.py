"""An area's own estimate from minutes of load noise. docs/method.md gives the method."""
