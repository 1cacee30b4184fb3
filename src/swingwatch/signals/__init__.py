"""What signals mean, for both the readers and the estimator: rates, resampling and swings."""
