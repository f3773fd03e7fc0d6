"""What programs compile and link against."""

import re
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[3]
INLINE = {"cotime_wait_here", "cotime_cycle_here"}
DECLARED = set(re.findall(r"(cotime_\w+)\(", (ROOT / "include/cotime.h").read_text())) - INLINE

# A program keeps the version that it was linked with, so these may never move.
RELEASED = {f"cotime_{name}@@COTIME_0" for name in (
    "open", "close", "strerror", "now", "wait_until", "stamp_now", "convert", "to_utc", "to_tai",
)} | {"cotime_wait_step@@COTIME_0.2"}

# It uses the reading whatever the result, which is where an inlined wait once drew a warning.
CALLER = """
#include <cotime.h>
int64_t wake(cotime_clock* clock, int64_t deadline, int64_t tolerance);
int64_t wake(cotime_clock* clock, int64_t deadline, int64_t tolerance) {
  cotime_reading woke;
  cotime_wait_until(clock, deadline, tolerance, 1000, &woke);
  return woke.time_ns;
}
"""


def output(*command):
    return subprocess.run(command, check=True, text=True, stdout=subprocess.PIPE).stdout


def test_the_library_exports_the_header_and_needs_only_the_runtime(prefix):
    library = prefix / "lib/libcotime.so"
    exported = set(re.findall(r" [A-Zu](?<!A) (\S+)", output("nm", "-D", "--defined-only", library)))
    assert {symbol.split("@")[0] for symbol in exported} == DECLARED
    assert RELEASED <= exported
    needed = re.findall(r"NEEDED.*\[([\w+-]+)", output("readelf", "-d", library))
    assert set(needed) <= {"libc", "libm", "libstdc++", "libgcc_s", "ld-linux-x86-64"}


def test_the_library_loads_on_glibc_2_34_and_the_cxx_runtime_of_gcc_11(prefix):
    """As on Ubuntu 22.04 and RHEL 9."""
    newest = {"GLIBC": (2, 34), "GLIBCXX": (3, 4, 29), "CXXABI": (1, 3, 13)}
    symbols = output("nm", "-D", "--undefined-only", prefix / "lib/libcotime.so")
    needed = re.findall(r"(\S+)@(GLIBC|GLIBCXX|CXXABI)_([\d.]+)", symbols)
    assert needed
    assert [symbol for symbol, library, version in needed
            if tuple(map(int, version.split("."))) > newest[library]] == []


@pytest.mark.parametrize("compiler", ["gcc", "clang-19"])
@pytest.mark.parametrize("language, standard, more", [
    ("c", "c99", ""), ("c", "c17", ""), ("c++", "c++11", ""), ("c++", "c++17", "#include <cotime.hpp>\n")])
def test_the_headers_compile_without_a_warning(compiler, language, standard, more):
    warnings = ["-Wall", "-Wextra", "-Wpedantic", "-Wconversion", "-Wshadow", "-Werror"]
    command = [compiler, "-x", language, f"-std={standard}", "-O2", *warnings, "-I", ROOT / "include"]
    subprocess.run([*command, "-c", "-o", "/dev/null", "-"], input=CALLER + more, text=True, check=True)


def test_the_manual_page_has_every_call():
    page = (ROOT / "packaging/man/cotime.3.in").read_text()
    documented = set(re.findall(r"(cotime_\w+)\(", page))
    assert DECLARED - documented == {"cotime_wait_step", "cotime_cycle_step"}  # Only the header calls them.
