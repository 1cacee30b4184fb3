"""Open bugs of the route that a late report takes."""

import pytest
from support.known import xfail_mostly

from bench.notices.search import Search


@pytest.mark.slow
@xfail_mostly(reason="AL60: liars delay a confirmation that needs a slow area's report")
def test_al60_liars_do_not_delay_an_emergency_by_spending_a_windows_first_revisions():
    assert Search(204, 40).run(8)[3].violations == []
