"""Runs a whole cluster's real nodes under faults, in virtual time: docs/drills.md."""
