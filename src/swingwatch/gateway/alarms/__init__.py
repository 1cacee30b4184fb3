"""Runs the alarm rules on a gateway: their log, the webhook, and the alarm for no records."""
