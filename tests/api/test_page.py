"""The web page in a real browser."""

import shutil
from collections.abc import Iterator

import numpy as np
import psycopg
import pytest
from playwright.sync_api import Browser, Page, expect, sync_playwright

from kinmul.genotypes.tables import compress_chunk
from kinmul.ledger import connect
from kinmul.store import keys
from tests.api.caller import Caller, genotypes, in_store
from tests.cluster import Cluster
from tests.matrices import product

CHROMIUM = shutil.which("chromium")

pytestmark = pytest.mark.skipif(not CHROMIUM, reason="needs Debian's package chromium")

SHRINK = """async ([job, top, left]) => {
    const [{ call }, { shrink }] = [await import("./web/api.js"), await import("./web/pooling.js")];
    const { largest, step } = await shrink(await call(`jobs/${job}/manifest`), top, left);
    return [step, [...largest]];
}"""
EXPAND = """async (hex) => {
    const bytes = Uint8Array.from(hex.match(/../g), (pair) => parseInt(pair, 16));
    return (await import("./web/blosc.js")).expand(bytes.buffer).join();
}"""


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    expect.set_options(timeout=60_000)
    with sync_playwright() as playwright:
        offline = "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"
        yield playwright.chromium.launch(executable_path=CHROMIUM, args=[offline])


@pytest.fixture
def page(browser: Browser, cluster: Cluster) -> Iterator[Page]:
    """Fails the test if the page throws, or asks anybody but the coordinator and the store."""
    opened, faults = browser.new_page(), []
    own = tuple(f"http://{node.host}:{node.port}/" for node in cluster.config.nodes)
    opened.on("pageerror", lambda error: faults.append(error))
    opened.on("request", lambda request: request.url.startswith(own) or faults.append(request.url))
    opened.on("console", lambda said: "Content Security" in said.text and faults.append(said.text))
    opened.goto(cluster.url)
    yield opened
    opened.close()
    assert not faults


def sign_in(page: Page, token: str) -> None:
    page.get_by_label("Your token").fill(token)
    page.get_by_role("button", name="Sign in").click()


def test_nothing_shows_without_a_valid_token_and_a_user_sees_only_their_own(
    page: Page, ann: Caller, bob: Caller
):
    job = ann.finish(ann.upload(genotypes(1)))["id"]
    sign_in(page, "wrong")
    expect(page.locator("#trouble")).to_contain_text("unknown or was revoked")
    expect(page.locator("main")).to_be_hidden()
    sign_in(page, bob.token)
    page.evaluate(f"location.hash = '{job}'")
    expect(page.locator("#job")).to_have_text(f"You have no job {job}.")
    expect(page.locator("a.job")).to_have_count(0)
    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_label("Your token")).to_be_visible()


def test_the_queue_gives_reasons_and_the_map_shows_who_is_away(page: Page, cluster: Cluster, ann: Caller):
    a, away, suspect = ann.upload(genotypes(2)), *cluster.workers[:2]
    with psycopg.connect(connect.dsn(cluster.config)) as ledger:
        ledger.execute("UPDATE members SET quarantined = '<b>lied</b>' WHERE name = %s", [suspect.name])
    away.freeze()
    cluster.wait_for_state("down", away)
    jobs = [ann.submit(a, p=2, q=2, reuse=False)["id"] for _ in range(2)]
    sign_in(page, cluster.token)
    expect(page.locator("#queue a.job")).to_contain_text(["place 1", "place 2"])
    expect(page.locator("#queue")).to_contain_text("Waiting for workers: it needs 4 and 2 are live")
    expect(page.locator("#pool")).to_contain_text(f"{suspect.name} is quarantined: <b>lied</b>")
    for state, many in (("down", 1), ("quarantined", 1)):
        expect(page.locator(f".map i.{state}")).to_have_count(many)

    page.locator(f"a[href='#{jobs[1]}']").click()
    away.thaw()
    Caller(cluster).ask("POST", f"/workers/{suspect.name}/release")
    expect(page.locator("#job .state")).to_have_text("done")
    expect(page.locator("#queue a.job")).to_have_count(0)
    expect(page.locator("#table")).to_contain_text("can read it")


def test_the_timeline_shows_a_frozen_worker_passed_by(page: Page, cluster: Cluster, ann: Caller):
    cluster.wait_for_state("live")
    a, straggler = ann.upload(genotypes(3, 600, 400)), cluster.workers[0]
    sign_in(page, ann.token)
    straggler.freeze()
    try:
        ann.submit(a, p=2, q=1, workers=4)
        expect(page.locator("#job .state")).to_have_text("done")
    finally:
        straggler.thaw()
    expect(page.locator("#timeline text.passed", has_text=straggler.name)).to_be_visible()
    expect(page.locator("#timeline rect.multiply", has_text=straggler.name)).to_have_count(0)
    for kind in ("multiply", "decode", "check"):
        expect(page.locator(f"#timeline rect.{kind}").first).to_be_visible()
    expect(page.locator(".heat > canvas")).to_be_visible()
    expect(page.locator("#methods")).to_contain_text("Freivalds")


def test_the_heat_map_holds_the_tables_own_entries(page: Page, cluster: Cluster, ann: Caller):
    tall, wide = genotypes(4, 4500, 30), genotypes(5, 8300, 30)
    a, b = ann.upload(tall), ann.upload(wide)
    cases = [(ann.finish(a), tall, tall), (ann.finish(a, b), tall, wide), (ann.finish(b, a), wide, tall)]
    manifests = [ann.ask("GET", f"/jobs/{job['id']}/manifest") for job, _, _ in cases]
    assert manifests[0]["symmetric"] and manifests[2]["transposed"]
    sign_in(page, ann.token)
    for job, rows, columns in cases:
        (down, across), largest = page.evaluate(SHRINK, [job["id"], 70, 11])
        window = product(rows[70:][:8192], columns[11:][:8192])
        by_rows = np.maximum.reduceat(window, np.arange(0, len(window), down))
        assert (
            largest == np.maximum.reduceat(by_rows, np.arange(0, window.shape[1], across), 1).ravel().tolist()
        )

    page.locator(".heat input").first.fill("8001")
    page.get_by_role("button", name="Show").click()
    expect(page.locator(".heat")).to_contain_text("Rows 8,001 to 8,300, columns 1 to 4,500")


def test_a_missing_chunk_is_an_error_and_not_a_dark_patch(page: Page, cluster: Cluster, ann: Caller):
    job = ann.finish(ann.upload(genotypes(6)))["id"]
    in_store(cluster, lambda store: store.delete_prefix(keys.table_chunk(job, "")))
    sign_in(page, ann.token)
    expect(page.locator("#table .error")).to_contain_text("Chunk 0 could not be read")


@pytest.mark.parametrize("entries", [1, 31, 128, 1000, 1001, 131_072, 300_004, 300_008])
def test_the_browser_reads_every_form_of_chunk(page: Page, entries: int):
    for low, high in ((0, 1), (1000, 1200), (-(2**31), 2**31)):
        chunk = np.random.default_rng(entries).integers(low, high, entries, np.int32)
        assert page.evaluate(EXPAND, compress_chunk(chunk).hex()) == ",".join(map(str, chunk.tolist()))
