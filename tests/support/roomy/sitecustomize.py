"""The tests' disk seems half empty, so that no verdict depends on how full this machine's is.

conftest.py runs this in each test process, and Python in each program that a test starts. A disk
that a test has mounted stays as it is.
"""

import os
import shutil
from pathlib import Path

TOTAL_BYTES = 200 << 30


def roomy(path, real=shutil.disk_usage):
    usage = real(path)
    if str(Path(path).stat().st_dev) != os.environ.get("ROOMY_DEVICE"):
        return usage
    return usage._replace(total=TOTAL_BYTES, used=TOTAL_BYTES // 2, free=TOTAL_BYTES // 2)


shutil.disk_usage = roomy
