"""Open bugs of the alarm rules, the alarm log and the coordinators."""
