"""Reports and packages: files to print or mail, which need nothing else."""
