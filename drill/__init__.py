"""Runs a real cluster under faults, records what clients saw, and checks each promise.

Like `bench`, it is not part of the wheel.
"""

import sys

SWINGWATCH = [sys.executable, "-m", "swingwatch"]
