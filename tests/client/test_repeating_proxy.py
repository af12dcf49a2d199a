"""Behind a proxy that sends each request twice, no change is both made and refused."""

import httpx
import pytest

import kinmul


def behind_the_proxy(client):
    """It hears the answer to the second copy."""

    def send_a_copy(request):
        if request.method != "GET" and request.url.path.startswith("/v1/"):
            with httpx.Client(timeout=150, trust_env=False) as http:
                http.send(
                    httpx.Request(
                        request.method, request.url, headers=request.headers, content=request.read()
                    )
                )

    client._service.http.event_hooks["request"].append(send_a_copy)
    return client


def test_a_new_users_token_reaches_the_administrator(cluster):
    admin = behind_the_proxy(cluster.connect())
    assert cluster.connect(admin.add_user("eve")).me().name == "eve"
    with pytest.raises(kinmul.Refused, match="exists"):
        admin.add_user("eve")


def test_so_does_a_replaced_one(cluster):
    first, admin = cluster.connect().add_user("dee"), behind_the_proxy(cluster.connect())
    second, third = admin.replace_token("dee"), admin.replace_token("dee")
    assert cluster.connect(third).me().name == "dee"
    for token in first, second:
        with pytest.raises(kinmul.Refused):
            cluster.connect(token).me()
