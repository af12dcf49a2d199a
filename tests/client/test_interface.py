"""The public Python interface names, types and documents every keyword."""

import inspect
import re

import pdoc.doc
import pytest

import kinmul


def public_functions():
    for name in kinmul.__all__:
        value = getattr(kinmul, name)
        if inspect.isfunction(value):
            yield value
            continue
        for attribute, member in inspect.getmembers(value):
            function = member.fget if isinstance(member, property) else member
            public = not attribute.startswith("_") or attribute == "__getitem__"
            if public and inspect.isfunction(function) and function.__module__.startswith("kinmul."):
                yield function


FUNCTIONS = {function.__qualname__: function for function in public_functions()}


def test_the_functions_are_found():
    assert {"connect", "verify", "Client.submit", "Job.result", "Described.provenance"} <= FUNCTIONS.keys()


@pytest.mark.parametrize("name", FUNCTIONS)
def test_it_is_typed_and_documents_each_option(name):
    function = FUNCTIONS[name]
    signature = inspect.signature(function)
    assert function.__doc__ or name.endswith("__getitem__")
    assert not re.search(r"\bAny\b(?!, \.\.\.)", str(signature))  # numpy prints an array's shape as Any, ...
    for keyword, parameter in signature.parameters.items():
        assert parameter.kind not in (parameter.VAR_KEYWORD, parameter.VAR_POSITIONAL)
        if parameter.default is not parameter.empty:
            assert f"    {keyword}: " in function.__doc__


@pytest.mark.parametrize("name", ["multiply", "Client.submit"])
def test_the_reference_shows_the_options_that_are_declared_elsewhere(name):
    function = FUNCTIONS[name]
    shown = pdoc.doc.Function("kinmul", name, function, (function.__module__, name))
    assert {"missing", "workers"} <= shown.signature.parameters.keys()
    assert "    workers: " in shown.docstring
