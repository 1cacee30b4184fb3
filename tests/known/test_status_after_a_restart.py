import time

import pytest
from support.known import xfail_live

from swingwatch.arrays import WINDOW_S


@pytest.mark.slow
@xfail_live(reason="PK3: an area keeps its first verdict on its sensors for 10 s")
def test_pk3_areas_that_vote_after_a_restart_are_not_called_blind(site):
    site.launch()
    time.sleep(WINDOW_S)
    for down_s in (3, 3.5, 4, 4.5):
        site.stop("c")
        time.sleep(down_s)
        site.start("c")
        assert "no usable samples" not in site.must("status", "--dir", site.operator, "--wait", 60)
