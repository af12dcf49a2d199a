import pytest

from kinmul.engine import driver
from tests.engine.fake_ray import FakeRay


@pytest.fixture
def ray(monkeypatch) -> FakeRay:
    monkeypatch.setattr(driver, "ray", fake := FakeRay())
    monkeypatch.setattr(driver, "_living_nodes", lambda: fake.nodes)
    return fake
