"""What a coordinator costs, with areas whose fits were made beforehand."""
