"""One module for each model. `bench/commands/learn.py` says what each must define."""
