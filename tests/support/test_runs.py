"""A run gives each test its cores, deals out every case once, and keeps only what a failure needs."""

import os
import subprocess
import sys

import pytest
from on_cores import place
from rig import SOURCE

SUPPORT = SOURCE / "tests/support"
PYTEST = f"{sys.executable} -B -m pytest -p no:cacheprovider -p evidence -p parts -p plant"


def fill(*wanted, cores=range(12)):
    running = []
    for kind, count in wanted:
        holds, runs_on = place(kind, count, cores, running)
        running.append({"kind": kind, "holds": holds, "runs_on": runs_on})
    return running


def test_tests_that_wait_share_cores_only_with_their_like():
    running = fill(*[("shared", 3), ("own", 2), ("shared", 3)] * 3)
    owned = [core for test in running if test["kind"] == "own" for core in test["runs_on"]]
    shared = [core for test in running if test["kind"] == "shared" for core in test["runs_on"]]
    assert sorted(owned) == [0, 1, 2, 3, 4, 5]
    assert sorted(shared) == sorted([6, 7, 8, 9, 10, 11] * 3)


def test_a_test_starts_whenever_ctest_counts_enough_free_cores():
    running = fill(("shared", 3), ("own", 11))
    assert [len(test["runs_on"]) for test in running] == [3, 11]
    assert place("shared", 3, range(12), running) is None
    assert place("own", 2, range(12), running[1:]) is None


def run_tests(folder, text, parts=1):
    """Runs that file as CTest would, and returns the result and the folder for evidence."""
    (folder / "test_it.py").write_text(text)
    (folder / "tmp").mkdir()
    with (folder / "CTestTestfile.cmake").open("w") as listing:
        for part in range(parts):
            print(f"add_test(it.{part} {sys.executable} {SUPPORT}/on_cores.py it.{part} mixed shared 2",
                  f"env GTEST_TOTAL_SHARDS={parts} GTEST_SHARD_INDEX={part}",
                  f"{PYTEST} test_it.py)", file=listing)
    environment = os.environ | {"COTIME_EVIDENCE": str(folder / "kept"), "TMPDIR": str(folder / "tmp")}
    result = subprocess.run([SUPPORT / "run-tests", folder], env=environment, capture_output=True, text=True)
    assert list((folder / "tmp").iterdir()) == []
    return result, folder / "kept"


@pytest.mark.parametrize("cases", [2, 7])
def test_each_case_runs_in_one_part(tmp_path, cases):
    result, kept = run_tests(tmp_path, f"""
import pytest
@pytest.mark.parametrize("case", range({cases}))
def test_case(case, plant, tmp_path):
    with open("ran", "a") as ran:
        print(case, file=ran)
""", parts=3)
    assert result.returncode == 0 and "100% tests passed" in result.stdout, result.stdout
    assert sorted(map(int, (tmp_path / "ran").read_text().split())) == list(range(cases))
    assert (tmp_path / "Testing/durations.txt").read_text().split()[::2] == ["it"]
    assert not kept.exists()


def test_a_failed_run_keeps_its_output_and_its_files(tmp_path):
    result, kept = run_tests(tmp_path, """
import os
def test_passes(plant):
    (plant.folder / "dull").touch()
def test_fails(plant, tmp_path):
    for folder in plant.folder, plant.regions, tmp_path:
        (folder / "record").write_text("evidence")
    os.mkfifo(plant.folder / "pipe")
    plant.start("sh", "-c", "echo seed $((6 * 7)) >&2").wait()
    assert False
""")
    assert result.returncode != 0 and str(kept) in result.stdout
    assert "seed 42" in (kept / "output.log").read_text()
    assert [file.read_text() for file in (kept / "it.0").rglob("*") if file.is_file()] == ["evidence"] * 3
