import os
import subprocess
import sys
import sysconfig
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
NATIVE = ROOT / "src/swingwatch/native"


@pytest.mark.slow
def test_no_bytes_or_sizes_make_a_kernel_leave_its_arrays(tmp_path):
    flags = ["-shared", "-fPIC", "-O1", "-g", "-fopenmp-simd", "-I", sysconfig.get_path("include")]
    flags += ["-fsanitize=address,undefined,float-cast-overflow", "-fno-sanitize-recover=all"]
    for name in "frames", "samples", "signals", "spans":
        names = [f'-DMODULE_NAME="{name}"', f"-DMODULE_INIT=PyInit_{name}"]
        files = [NATIVE / f"{name}.c", NATIVE / "module.c", "-lm", "-o", tmp_path / f"{name}.so"]
        subprocess.run(["gcc", *flags, *names, *files], check=True)
    runtime = subprocess.check_output(["gcc", "-print-file-name=libasan.so"], text=True).strip()
    subprocess.run(
        [sys.executable, "-P", ROOT / "tests/support/fuzz_frames.py", tmp_path, "0", "60000"],
        env=os.environ | {"LD_PRELOAD": runtime, "ASAN_OPTIONS": "detect_leaks=0"},
        check=True,
    )
