"""A build's name follows its source, and nothing else."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import kinmul
from kinmul.builds import this_build


def test_the_name_changes_with_any_source_file_and_not_with_the_folder_or_compiled_files(tmp_path):
    compiled = shutil.ignore_patterns("*.so", "__pycache__")
    copy = shutil.copytree(Path(kinmul.__file__).parent, tmp_path / "kinmul", ignore=compiled)

    def name():
        code = "from kinmul.builds import this_build; print(this_build(), end='')"
        return subprocess.check_output([sys.executable, "-c", code], env=os.environ, cwd=tmp_path, text=True)

    names = [name()]
    assert names == [this_build()] and re.fullmatch(rf"{kinmul.__version__}\+[0-9a-f]{{12}}", names[0])
    for ending in "c", "h", "sql", "js", "py":
        with min(copy.rglob(f"*.{ending}")).open("a") as file:
            file.write("\n")
        names.append(name())
    assert len(set(names)) == len(names)
