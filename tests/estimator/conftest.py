from support.estimates import stated_errors  # noqa: F401
