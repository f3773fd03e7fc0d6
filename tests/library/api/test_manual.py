"""The programs in docs/reference/library.md build against an installed library, and run."""

import os
import re
import shutil

import pytest
from rig import SOURCE, run

LANGUAGES = {
    "cpp": ("c++", "c++ -std=c++17 main.cpp $(pkg-config --cflags --libs cotime) -o main"),
    "rust": ("rustc", "rustc main.rust $(pkg-config --libs-only-L cotime) -o main"),
    "go": ("go", "CGO_ENABLED=1 CC=cc GOTOOLCHAIN=local go build -o main main.go"),
}


@pytest.mark.parametrize("language", LANGUAGES)
def test_the_program_builds_and_runs(installed, tmp_path, language):
    compiler, command = LANGUAGES[language]
    if not shutil.which(compiler):
        pytest.skip(f"there is no {compiler}")
    manual = (SOURCE / "docs/reference/library.md").read_text()
    [program] = re.findall(f"```{language}\n(.*?)```", manual, re.DOTALL)
    (tmp_path / f"main.{language}").write_text(program)
    run("sh", "-c", f"{command} && ./main", cwd=tmp_path,
        env=os.environ | {"PKG_CONFIG_PATH": installed / "lib/pkgconfig"})
