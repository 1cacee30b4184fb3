"""An event's report: one page to print or mail, which needs nothing else."""
