import secrets

import pytest

from tests.client.conftest import own_cache  # noqa: F401


@pytest.fixture
def token(cluster):
    return cluster.connect().add_user(f"user-{secrets.token_hex(4)}")


@pytest.fixture
def client(cluster, token):
    with cluster.connect(token) as connected:
        yield connected


@pytest.fixture
def env(cluster, token):
    return cluster.env | {"KINMUL_TOKEN": token}
