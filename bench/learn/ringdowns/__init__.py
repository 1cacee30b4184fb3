"""The cases and the fit of the ringdowns' error model. docs/models.md describes it."""
