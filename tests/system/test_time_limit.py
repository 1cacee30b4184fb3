import time

import pytest

from swingwatch.system.time_limit import OutOfTime, time_limit


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_a_limit_that_runs_out_within_a_finalizer_still_ends_the_work():
    def work():
        until_s = time.thread_time() + 2
        while time.thread_time() < until_s:
            pass

    class Slow:
        def __del__(self):
            work()

    with pytest.raises(OutOfTime), time_limit(0.1):
        Slow()
        work()
