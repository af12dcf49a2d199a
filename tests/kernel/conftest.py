import pytest

from kinmul.kernel import portable


@pytest.fixture(scope="session", params=[portable], ids=lambda kernel: kernel.name())
def kernel(request):
    return request.param
