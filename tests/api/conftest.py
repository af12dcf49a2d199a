import pytest

from tests.api.caller import Caller
from tests.cluster import Cluster


@pytest.fixture
def admin(cluster: Cluster) -> Caller:
    return Caller(cluster)


@pytest.fixture
def ann(cluster: Cluster) -> Caller:
    return Caller.new_user(cluster)


@pytest.fixture
def bob(cluster: Cluster) -> Caller:
    return Caller.new_user(cluster)


@pytest.fixture
def eve(cluster: Cluster) -> Caller:
    return Caller.new_user(cluster)
