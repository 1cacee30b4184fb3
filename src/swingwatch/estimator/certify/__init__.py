"""What the areas back, and how it is told: questions 4 and 5."""
