"""`run` is the live run of the scenario `name`. Each is run once, and several at once where cores allow."""

import tomllib

import pytest
from lab import SCENARIOS, Lab, chosen


def seconds_of(name):
    return tomllib.loads((SCENARIOS / f"{name}.toml").read_text())["seconds"]


@pytest.fixture(scope="session")
def runs(request, tmp_path_factory):
    longest_first = sorted(chosen(request, "name"), key=seconds_of, reverse=True)
    with Lab(tmp_path_factory.mktemp("scenarios")) as lab:
        yield {name: lab.start(name, SCENARIOS / f"{name}.toml") for name in longest_first}


@pytest.fixture
def run(runs, name):
    return runs[name].result()
