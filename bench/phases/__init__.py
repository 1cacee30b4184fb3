"""Where a window's time goes on a deployed cluster, phase by phase and machine by machine."""
