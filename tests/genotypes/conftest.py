import pytest

from kinmul.data.native import library


@pytest.fixture(params=["C", "numpy"])
def either(request, monkeypatch):
    assert library.usable(), "the library was not compiled"
    if request.param == "numpy":
        monkeypatch.setattr(library, "_LIBRARY", None)
