"""The binding on a newer Python than Debian's, which micromamba puts in the cache."""

import os
import shutil
from pathlib import Path

from prerequisites import require
from rig import PREFIX, SOURCE, WITH_BINDING, run

VERSION = "3.14"
PROGRAM = """
import cotime, pickle, sys
clock = cotime.Clock(sys.argv[1])
cycle = clock.cycle(1_000_000, 0, 0, cotime.UNBOUNDED)
watch = clock.watch(0, 10**7)
for value in clock.now(), clock.wait_until(0, 0, cotime.UNBOUNDED), cycle.wait(), watch.check():
    assert hash(value) == hash(pickle.loads(pickle.dumps(value))), value
"""


def interpreter():
    root = Path(os.environ.get("COTIME_CACHE", SOURCE / ".cache")) / f"python-{VERSION}"
    if not (root / "bin/python").exists():
        require(shutil.which("micromamba"), "micromamba")
        run("micromamba", "create", "--yes", "--prefix", root, "-c", "conda-forge", f"python={VERSION}")
    return root


def test_equal_values_have_equal_hashes(plant, tmp_path):
    root, binding = interpreter(), SOURCE / "bindings/python"
    shutil.copytree(binding / "cotime", tmp_path / "cotime")
    run("c++", "-std=c++20", "-fPIC", "-shared", *binding.glob("native/*.cpp"), f"-I{SOURCE}/include",
        f"-I{root}/include/python{VERSION}", f"-L{PREFIX}/lib", "-lcotime",
        "-o", tmp_path / "cotime/_native.so")
    plant.start_daemon()
    plant.boot("press")
    run(root / "bin/python", "-B", "-c", PROGRAM, plant.clock("press"),
        env=WITH_BINDING | {"PYTHONPATH": str(tmp_path)})
