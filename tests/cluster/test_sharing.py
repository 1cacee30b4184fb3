"""What the areas of one machine share with the process that forks them."""

import subprocess
import sys

SCRIPT = """
import sys, tracemalloc
from pathlib import Path
from swingwatch.cluster.local import lay_out
from swingwatch.cluster.sharing import prepare_to_fork
from swingwatch.config import NodeContext
from swingwatch.estimator.learned import network

prepare_to_fork(NodeContext(Path(sys.argv[1]), lay_out(2, "127.9.9", 1), "area-0"))
tracemalloc.start()
for model in map(network, ("swings", "ambient_votes")):
    model(model.mean[None])
print(tracemalloc.get_traced_memory()[1])
"""


def test_an_area_makes_no_copy_of_the_models_weights(tmp_path):
    done = subprocess.run([sys.executable, "-c", SCRIPT, tmp_path], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    assert int(done.stdout) < 200_000  # bytes. The smaller model's weights take 377,000
