import re
from importlib import metadata
from pathlib import Path

import kinmul
from kinmul.cli.main import COMMANDS, _application


def commands(command, words=()):
    yield words
    for name, inner in getattr(command, "commands", {}).items():
        yield from commands(inner, (*words, name))


def test_no_help_shows_a_flag_as_taking_a_value(capsys):
    application = _application(COMMANDS)
    assert ("user", "add") in commands(application)
    for words in commands(application):
        application([*words, "--help"], standalone_mode=False)
        shown = capsys.readouterr().out
        assert "Usage" in shown and "<bool" not in shown.lower(), words


def test_the_command_the_package_and_the_changelog_name_the_same_version(capsys):
    _application(COMMANDS)(["--version"], standalone_mode=False)
    changes = (Path(__file__).parents[2] / "CHANGELOG.md").read_text()
    named = (
        capsys.readouterr().out.partition("+")[0],
        metadata.version("kinmul"),
        re.search(r"\d+\.\d+\.\d+", changes)[0],
    )
    assert set(named) == {kinmul.__version__}
