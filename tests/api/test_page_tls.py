"""The web page of a cluster with TLS."""

from pathlib import Path

import numpy as np
import pytest
from playwright.sync_api import Browser, expect

from tests import needs
from tests.api.caller import genotypes
from tests.api.test_page import browser, download, sign_in  # noqa: F401
from tests.cluster import running
from tests.matrices import product

pytestmark = needs.program("chromium")


@pytest.mark.skipif(not any(Path("/usr/lib/postgresql").glob("*/bin")), reason=needs.packages("postgresql"))
def test_a_table_is_shown_and_downloaded_with_nothing_sent_in_the_clear(browser: Browser):  # noqa: F811
    calls, schemes = genotypes(1), set()
    with running(workers=2, tls=True) as cluster:
        client = cluster.connect()
        client.submit(client.upload(calls, "york")).wait(120)
        page = browser.new_page(ignore_https_errors=True)  # Chromium takes no authority from a file
        page.on("request", lambda sent: schemes.add(sent.url.removeprefix("blob:").partition(":")[0]))
        page.goto(cluster.url)
        sign_in(page, cluster.token)
        expect(page.locator(".heat > canvas")).to_be_visible()
        assert np.array_equal(np.load(download(page, "york.npy")), product(calls, calls))
        page.close()
    assert schemes == {"https"}
