"""Runs a real cluster under faults, records what clients saw, and checks each promise."""

import sys

SWINGWATCH = [sys.executable, "-m", "swingwatch"]
