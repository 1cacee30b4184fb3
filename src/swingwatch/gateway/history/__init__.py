"""What a gateway keeps on its own disk: events, their alarms, and the nodes' history."""
