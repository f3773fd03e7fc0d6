"""`run` is the live run of the scenario `name`. Each is run once, and several at once where cores allow."""

import tomllib

import pytest
from lab import SCENARIOS, Lab, chosen


def seconds_of(name):
    return tomllib.loads((SCENARIOS / f"{name}.toml").read_text())["seconds"]


@pytest.fixture(scope="module")
def file_of():
    """Gives a scenario's file. A test file may have its own fixture of this name."""
    return lambda name: SCENARIOS / f"{name}.toml"


@pytest.fixture(scope="module")
def runs(request, tmp_path_factory, file_of):
    longest_first = sorted(chosen(request, "name"), key=seconds_of, reverse=True)
    with Lab(tmp_path_factory.mktemp("scenarios")) as lab:
        yield {name: lab.start(name, file_of(name)) for name in longest_first}


@pytest.fixture
def run(runs, name):
    return runs[name].result()
