"""What an area asks of the C library."""

import platform
import subprocess
import sys

import pytest

SCRIPT = """
import resource
from swingwatch.system import linux

def faults_in_a_fit():
    before = resource.getrusage(resource.RUSAGE_SELF).ru_minflt
    arrays = [b"x" * 500_000 for _ in range(8)]
    return resource.getrusage(resource.RUSAGE_SELF).ru_minflt - before

linux.keep_freed_memory()
print([faults_in_a_fit() for _ in range(3)][-1])
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="it is glibc's setting")
def test_a_fit_reuses_the_pages_of_the_one_before():
    assert int(subprocess.check_output([sys.executable, "-c", SCRIPT])) < 50
