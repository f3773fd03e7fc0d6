"""Builds the extension for pip, against the libcotime that pkg-config finds."""

import shlex
import subprocess
from glob import glob

from setuptools import Extension, setup  # type: ignore[import]


def pkg_config(option: str) -> list[str]:
    return shlex.split(subprocess.run(["pkg-config", option, "cotime"], check=True, stdout=subprocess.PIPE,
                                      text=True).stdout)


NATIVE = Extension("cotime._native", sorted(glob("native/*.cpp")), depends=glob("native/*.h"),
                   extra_compile_args=["-std=c++20", "-fvisibility=hidden", *pkg_config("--cflags")],
                   extra_link_args=pkg_config("--libs"),
                   runtime_library_dirs=[flag.removeprefix("-L") for flag in pkg_config("--libs-only-L")])

setup(ext_modules=[NATIVE])
