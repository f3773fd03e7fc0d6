"""Skips a test on a machine that refuses it a namespace."""

import subprocess

import pytest


def need(*command):
    if subprocess.call([*map(str, command), "true"], stderr=subprocess.DEVNULL) != 0:
        pytest.skip("this machine allows no such namespace")
    return command
