"""Marks for the tests of open bugs. Each takes a `reason` that starts with the bug's id."""

from functools import partial

import pytest

xfail_always = partial(pytest.mark.xfail, raises=AssertionError, strict=True)
# For results that another processor's rounding may change.
xfail_mostly = partial(pytest.mark.xfail, raises=AssertionError, strict=False)
# For real sockets and processes, where a busy machine may end a test in another way.
xfail_live = partial(pytest.mark.xfail, strict=False)
