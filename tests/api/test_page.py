"""The web page in a real browser."""

import hashlib
import json
import re
import shutil
from collections.abc import Iterator
from pathlib import Path

import httpx
import numpy as np
import psycopg
import pytest
from playwright.sync_api import Browser, Page, expect, sync_playwright

import kinmul
from benchmarks.biobank import Biobank, ids_of, planted
from kinmul.analyses.storage import compress, compress_tile
from kinmul.data.chunks import digest
from kinmul.ledger import connect
from kinmul.net import proof
from kinmul.protocol import models
from kinmul.protocol.bundles import pack
from kinmul.store import keys
from tests import needs
from tests.api.caller import Caller, genotypes, in_store
from tests.client.support import MISSING, forge, object_of, overwrite, write_bed
from tests.cluster import Cluster, wait_until
from tests.matrices import product
from tests.reducers.families import Pedigree

CHROMIUM = shutil.which("chromium")

pytestmark = needs.program("chromium")

SHRINK = """async ([job, top, left]) => {
    const [{ call }, { shrink }] = [await import("./web/api.js"), await import("./web/pooling.js")];
    const { largest, step } = await shrink(await call(`jobs/${job}/manifest`), top, left);
    return [step, [...largest]];
}"""
HASH = """async (length) => {
    const bytes = Uint8Array.from({ length }, (_, at) => at % 251);
    return (await import("./web/blake3.js")).blake3(bytes.buffer);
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
    """Fails the test if the page throws, or asks anybody but the coordinator and its gateway."""
    opened, faults = browser.new_page(), []
    own = (
        *(
            f"http://{node.host}:{port}/"
            for node in cluster.config.nodes_of("coordinator")
            for port in (node.port, node.gateway_port)
        ),
        f"blob:{cluster.url}/",
    )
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


def submit(page: Page, kind: str, cohort: str) -> None:
    """Fills in the form, and leaves it open."""
    page.locator("#open-submit").click()
    page.get_by_role("radio", name=kind).check()
    page.locator("[name=a]").select_option(cohort)


def press(page: Page, name: str, within: str = "body") -> None:
    page.locator(within).get_by_role("button", name=name, exact=True).click()


def download(page: Page, name: str) -> Path:
    with page.expect_download() as arriving:
        press(page, f"↓ {name}")
    assert arriving.value.suggested_filename == name
    return Path(arriving.value.path())


def verify_downloads(page: Page, folder: Path, *names: str) -> Path:
    """The first is the result, and the others what belongs beside it. The genotypes are york.bed."""
    (saved := folder / "downloads").mkdir(exist_ok=True)
    for name in names:
        shutil.copy(download(page, name), saved / name)
    kinmul.verify(saved / names[0], folder / "york.bed", missing="pairwise")
    return saved


def relatives() -> np.ndarray:
    """A family of three generations, a duplicate, and a sample with no heterozygous call."""
    pedigree = Pedigree(4000, seed=1)
    while len(pedigree.people) < 40:
        pedigree.family(3, 3)
    pedigree.add(pedigree.people[0])
    pedigree.add(pedigree.people[1][[0, 0]])
    calls = pedigree.study().calls.astype(np.int8)
    return np.where(pedigree.draw.random(calls.shape) < 0.01, MISSING, calls).astype(np.int8)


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
        ann.submit(a, p=2, q=1, workers=4, basis="lagrange")  # a grid code need not decode anything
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
    expect(page.locator("main")).to_be_visible()  # the page has its pass only now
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


def test_a_missing_tile_is_an_error_and_not_a_dark_patch(page: Page, cluster: Cluster, ann: Caller):
    job = ann.finish(ann.upload(genotypes(6)))["id"]
    with cluster.holding():
        in_store(cluster, lambda store: store.delete_prefix(keys.table_tile(job, "")))
        sign_in(page, ann.token)
        expect(page.locator("#table .error")).to_contain_text("Tile 0 could not be read")


@pytest.mark.parametrize(
    ("options", "picture"),
    [
        ({}, ".heat > canvas"),
        ({"reducer": "kinship"}, ".pairs"),
        ({"reducer": "grm", "minimum": 0}, "#entries"),
    ],
)
def test_a_damaged_result_shows_once_it_has_been_computed_again(
    page: Page, cluster: Cluster, ann: Caller, options: dict, picture: str
):
    """N1381: a repair may begin and end between two of the page's looks at the job."""
    job = ann.finish(ann.upload(genotypes(23)), **options)
    page.route(f"**/jobs/{job['id']}?*", lambda route: route.fulfill(json=job))
    with cluster.holding():
        overwrite(cluster, object_of(cluster, job["id"], 0), b"rotten")
        sign_in(page, ann.token)
        expect(page.locator("#table .error")).to_contain_text("is being recomputed")
    expect(page.locator(picture)).to_have_count(1)
    expect(page.locator("#table .error")).to_have_count(0)
    expect(page.locator("#summary .description").first).to_be_visible()


def test_a_picture_is_read_again_after_a_failed_request(page: Page, ann: Caller):
    ann.finish(ann.upload(genotypes(24)))
    page.route("**/bundle-urls", lambda route: route.abort(), times=1)
    sign_in(page, ann.token)
    expect(page.locator(".heat > canvas")).to_be_visible()


def test_a_failed_job_shows_its_cause_and_no_earlier_result(
    page: Page, cluster: Cluster, admin: Caller, ann: Caller, bob: Caller
):
    cohort = bob.upload(genotypes(25))
    bob.ask("PUT", f"/shares/{cohort}/{ann.name}")
    ann.finish(cohort)
    sign_in(page, ann.token)
    expect(page.locator("#downloads")).to_be_visible()
    with cluster.holding():
        job = ann.submit(cohort, reuse=False)["id"]
        for what in ("token", "data"):
            admin.ask("DELETE", f"/users/{bob.name}/{what}")
        page.evaluate(f"location.hash = '{job}'")
        expect(page.locator("#job .state")).to_have_text("failed")
    expect(page.locator("#job .error")).to_contain_text("erased")
    expect(page.locator("#table")).to_be_empty()


@pytest.mark.parametrize("entries", [1, 31, 128, 1000, 1001, 131_072, 300_004, 300_008])
def test_the_browser_reads_every_form_of_tile(page: Page, entries: int):
    for low, high in ((0, 1), (1000, 1200), (-(2**31), 2**31)):
        tile = np.random.default_rng(entries).integers(low, high, entries, np.int32)
        assert page.evaluate(EXPAND, compress_tile(tile).hex()) == ",".join(map(str, tile.tolist()))
        halves = tile / 2
        assert page.evaluate(EXPAND, compress(halves).hex()) == ",".join(f"{x:.15g}" for x in halves)


def test_the_browser_hashes_as_the_service_does(page: Page):
    for length in (0, 1, 63, 64, 65, 1023, 1024, 1025, 2048, 2049, 3073, 8192, 1_000_001):
        assert page.evaluate(HASH, length) == digest(bytes(at % 251 for at in range(length)))


@pytest.mark.parametrize("where", ["in the store", "after the gateway"])
def test_a_tile_with_other_entries_is_never_downloaded(page: Page, cluster: Cluster, ann: Caller, where: str):
    cohort = ann.upload(genotypes(7), name="york")
    job = ann.finish(cohort)["id"]
    manifest = ann.ask("GET", f"/jobs/{job}/manifest")
    ann.ask("DELETE", f"/cohorts/{cohort}")  # or the tile would be computed again
    forged = compress_tile(np.ones(manifest["chunk_shape"], np.int32))
    if where == "in the store":
        forge(cluster, job, 0, cluster.connect(ann.token).job(job).result().tile(0), forged)
    else:
        anywhere = {"Access-Control-Allow-Origin": "*"}
        page.route(lambda url: "/tiles/0?" in url, lambda route: route.fulfill(body=forged, headers=anywhere))
        bundle = pack({0: forged})
        page.route(lambda url: "/bundle/" in url, lambda route: route.fulfill(body=bundle, headers=anywhere))
    sign_in(page, ann.token)
    press(page, "↓ york.npy")
    expect(page.locator("#downloads .error")).to_contain_text("it fails its hash")


def test_neither_pairs_nor_sample_ids_are_shown_on_a_coordinators_word(page: Page, ann: Caller, tmp_path):
    client = ann.cluster.connect(ann.token)
    york = client.upload(write_bed(tmp_path / "york.bed", relatives()), missing="pairwise")
    closest = client.kinship(york, missing="pairwise").result(120).to_pandas().nlargest(1, "KINSHIP")

    def flipping(route):
        answer = route.fetch()
        route.fulfill(response=answer, body=answer.body().replace(b'"york0"', b'"york1"'))

    page.route("**/pairs", flipping)
    sign_in(page, ann.token)
    assert closest["IID1"].item() == "york0" or closest["IID2"].item() == "york0"
    expect(page.locator(".pairs tbody tr").first).to_contain_text("york0")
    page.route("**/manifest?*", flipping)
    page.reload()
    expect(page.locator("#table .error")).to_contain_text("arrived damaged")
    expect(page.locator("#downloads")).to_have_count(0)


def test_a_square_table_is_not_transposed_on_a_coordinators_word(page: Page, ann: Caller):
    """N249."""
    a, b = ann.upload(genotypes(7), name="york"), ann.upload(genotypes(8), name="leeds")
    ann.finish(a, b)
    ann.finish(b, a)

    def flipping(route):
        answer = route.fetch()
        route.fulfill(response=answer, json=answer.json() | {"transposed": False})

    sign_in(page, ann.token)
    expect(page.locator("#downloads")).to_have_count(1)
    page.route("**/manifest?*", flipping)
    page.reload()
    expect(page.locator("#table .error")).to_contain_text("arrived damaged")


def test_kinship_from_the_form_to_the_plot_and_the_file(page: Page, cluster: Cluster, ann: Caller, tmp_path):
    client = cluster.connect(ann.token)
    york = client.upload(write_bed(tmp_path / "york.bed", relatives()), missing="pairwise")
    sign_in(page, ann.token)
    submit(page, "Kinship", york.id)
    page.get_by_label("Calls are missing").uncheck()
    expect(page.locator("#forecast")).to_contain_text(re.compile("'york.bed' has .* missing calls"))
    page.get_by_label("Calls are missing").check()
    expect(page.locator("#forecast")).to_contain_text("to store")
    page.get_by_role("button", name="Submit").dblclick()
    expect(page.locator("#job h3")).to_have_text("Kinship of york.bed")

    [job] = client.jobs()
    pairs = job.result().to_pandas()
    points = page.locator(".pairs circle")
    expect(points).to_have_count(len(pairs))
    for degree, many in pairs["DEGREE"].value_counts().items():
        expect(page.locator(f".pairs circle.{degree}")).to_have_count(many)
    placed = np.array(
        points.evaluate_all("all => all.map(dot => [dot.cx.baseVal.value, dot.cy.baseVal.value])")
    )
    ordered = pairs.sort_values("KINSHIP", ascending=False, kind="stable")[::-1]
    assert np.corrcoef(placed[:, 0], ordered["IBS0"] / ordered["NSNP"])[0, 1] > 0.999999
    assert np.corrcoef(placed[:, 1], ordered["KINSHIP"])[0, 1] < -0.999999
    verify_downloads(page, tmp_path, "york.kin0", "york.kin0.json")
    page.get_by_label("Find a sample").fill("york11")
    expect(page.locator(".pairs tbody tr")).to_have_count(
        int((pairs[["IID1", "IID2"]] == "york11").sum().sum())
    )

    leeds = client.upload(
        write_bed(tmp_path / "leeds.bed", relatives()[:9], fid=["F"] * 9), missing="pairwise"
    )
    client.kinship(york, leeds, missing="pairwise").wait()
    transposed = client.kinship(leeds, york, missing="pairwise")
    for each, name in ((job, "york.kin0"), (transposed, "leeds-york.kin0")):
        page.evaluate(f"location.hash = '{each.id}'")
        each.result().save(tmp_path / name)
        assert download(page, name).read_text() == (tmp_path / name).read_text()
    assert transposed.result().manifest.transposed and "-inf\tunknown" in (tmp_path / name).read_text()


def test_all_pairs_are_searched_and_counted_and_poor_samples_are_named(page: Page, ann: Caller, tmp_path):
    calls, client = np.tile(relatives(), (4, 1))[:160], ann.cluster.connect(ann.token)
    for row, kept in enumerate(np.geomspace(10, 2500, 30).astype(int), start=100):
        calls[row, kept:] = MISSING
    calls[159] = MISSING  # so its pairs come last
    york = client.upload(write_bed(tmp_path / "york.bed", calls), missing="pairwise")
    result = client.kinship(york, missing="pairwise").result(120)
    with pytest.warns(match="too few calls"):
        pairs = result.to_pandas()
    sign_in(page, ann.token)
    for degree, many in pairs["DEGREE"].value_counts().items():
        expect(page.locator(f"#table .legend .{degree}")).to_have_text(re.compile(f"^{many:,} "))
    expect(page.locator(".pairs circle")).to_have_count(5000)
    expect(page.locator("#summary .warning")).to_have_text(result.warnings())
    assert "york100 (10 calls" in result.warnings()[0] and result.poorly_called()[-1].iid == "york159"
    page.get_by_label("Find a sample").fill("york159")
    expect(page.locator(".pairs tbody tr")).to_have_count(159)
    page.get_by_label("Find a sample").fill("leeds")
    expect(page.locator(".pairs .scrolling")).to_have_text("No pair has such a sample.")
    saved = verify_downloads(page, tmp_path, "york.kin0", "york.kin0.json")
    named = json.loads((saved / "york.kin0.json").read_text())["poorly_called"]
    assert named == [each.model_dump() for each in result.poorly_called()]


def test_a_job_of_only_the_new_pairs_says_so(page: Page, ann: Caller, tmp_path):
    calls, client = (
        np.random.default_rng(5).integers(3, size=(20, 2000), dtype="i1"),
        ann.cluster.connect(ann.token),
    )
    calls[[1, 19]] = calls[[0, 2]]
    york = client.upload(write_bed(tmp_path / "york.bed", calls))
    client.submit_request(models.Submission(a=york.id, reducer="kinship", minimum=0.4, new_from=[15])).wait()
    sign_in(page, ann.token)
    expect(page.locator("#table")).to_contain_text("1 pair with a new sample and a kinship of at least 0.4.")
    expect(page.locator("#summary")).to_contain_text("(the last 5 of 20), and none among the earlier samples")
    expect(page.locator(".title h3")).to_contain_text("only new pairs")
    assert json.loads(download(page, "york.kin0.json").read_text())["only_new_pairs"]


def test_of_a_large_cohorts_ids_only_those_of_the_pairs_are_fetched(page: Page, ann: Caller, tmp_path):
    bank, client, asked = Biobank(1024), ann.cluster.connect(ann.token), []
    calves, herd = (
        client.upload(bank.source(70_100, 70_140), "calves"),
        client.upload(bank.source(0, 70_000), "herd"),
    )
    assert client.kinship(calves, herd, min=0.2).result(120).save(tmp_path / "own.kin0") == 2
    page.on("request", lambda sent: "/ids" in sent.url and asked.extend(sent.post_data_json["blocks"]))
    sign_in(page, ann.token)
    page.get_by_label("Find a sample").fill(ids_of(planted(70_100, 70_140)[:, 0])[0])
    expect(page.locator(".pairs tbody tr")).to_have_count(1)
    assert download(page, "calves-herd.kin0").read_text() == (tmp_path / "own.kin0").read_text()
    assert asked == [35_040 // 512]


def test_a_tie_in_the_last_digit_is_printed_as_the_command_prints_it(page: Page, ann: Caller, tmp_path):
    """Every frequency is 1/2, so entries are multiples of 1/512, and many end in a tenth digit of 5."""
    half, client = genotypes(13, 100, 1024).astype(np.int8), ann.cluster.connect(ann.token)
    matrix = kinmul.grm(client.upload(np.vstack([half, 2 - half]), name="ties"), sparse=0.0, client=client)
    matrix.save(tmp_path / "ties")
    assert any(value > 1 and value * 512 % 2 == 1 for value in matrix.read()["value"])
    sign_in(page, ann.token)
    assert download(page, "ties.grm.sp").read_bytes() == (tmp_path / "ties.grm.sp").read_bytes()


def test_a_file_that_a_coordinator_has_changed_is_never_downloaded(page: Page, ann: Caller, tmp_path):
    client = ann.cluster.connect(ann.token)
    york = client.upload(write_bed(tmp_path / "york.bed", relatives()), missing="pairwise")
    (job := client.kinship(york, min=0.1, missing="pairwise")).wait()
    right = ann.http.get(f"/jobs/{job.id}/text").text
    sign_in(page, ann.token)
    expect(page.locator("#downloads")).to_be_visible()
    last = right.splitlines(keepends=True)[-1]
    for change in (("york1\t", "york2\t"), ("\t0.5\t", "\t0.500001\t"), ("siblings", "second"), (last, "")):
        page.route("**/text", lambda route, _, change=change: route.fulfill(body=right.replace(*change, 1)))
        page.reload()
        press(page, "↓ york.kin0")
        expect(page.locator("#downloads .error")).to_contain_text("arrived damaged")


@pytest.mark.parametrize(
    ("samples", "missing", "method", "cutoff"),
    [(2100, True, "gcta", ""), (50, False, "gcta", ""), (300, False, "vanraden", "0.1")],
)
def test_a_relationship_matrix_is_submitted_and_downloaded_whole_or_sparse(
    page: Page, ann: Caller, tmp_path: Path, samples: int, missing: bool, method: str, cutoff: str
):
    calls, client = genotypes(12, samples, 100).astype(np.int8), ann.cluster.connect(ann.token)
    calls[::7, ::5] = MISSING if missing else 0
    york = client.upload(write_bed(tmp_path / "york.bed", calls), missing="pairwise")
    sign_in(page, ann.token)
    submit(page, "Relationship matrix", york.id)
    page.get_by_label("Method").select_option(method)
    page.get_by_label("Sparse cutoff").fill(cutoff)
    press(page, "Submit")
    names = [f"york.grm.{ending}" for ending in (["sp", "id"] if cutoff else ["bin", "N.bin", "id"])]
    downloads = verify_downloads(page, tmp_path, *names, "york.grm.json")
    expect(page.locator(".heat > canvas")).to_have_count(0 if cutoff else 1)

    matrix = client.jobs()[0].result()
    matrix.save(tmp_path / "york")
    assert all((downloads / name).read_bytes() == (tmp_path / name).read_bytes() for name in names)
    assert matrix.provenance["plan"]["reducer"]["method"] == method
    assert len(matrix.manifest.chunks) > 1 or samples < 2100


@pytest.mark.parametrize(("cutoff", "ending"), [("", "npy"), ("0.2", "tsv")])
def test_a_matrix_between_cohorts_is_submitted_and_downloaded(
    page: Page, ann: Caller, tmp_path: Path, cutoff: str, ending: str
):
    calls, client = genotypes(12, 90, 100).astype(np.int8), ann.cluster.connect(ann.token)
    calls[::7, ::5] = MISSING
    paths = write_bed(tmp_path / "york.bed", calls[:50]), write_bed(tmp_path / "leeds.bed", calls[50:])
    york, leeds = (client.upload(path, missing="pairwise") for path in paths)
    sign_in(page, ann.token)
    submit(page, "Relationship matrix", york.id)
    page.get_by_label("Against").select_option(leeds.id)
    page.get_by_label("twice its allele frequency").check()
    page.get_by_label("Sparse cutoff").fill(cutoff)
    press(page, "Submit")
    names = [f"york-leeds.{ending}", f"york-leeds.{ending}.json"]
    for name in names:
        shutil.copy(download(page, name), tmp_path / name)
    assert "--missing mean" in kinmul.verify(tmp_path / names[0], *paths).options


def test_each_of_a_jobs_matrices_can_be_shown(page: Page, ann: Caller):
    groups = np.where(np.arange(100) < 30, "coding", "other")
    job = kinmul.grm(genotypes(12, 60, 100), ann.cluster.connect(ann.token), partition=groups, detach=True)
    matrices = job.result()
    sign_in(page, ann.token)
    page.evaluate("(id) => (location.hash = id)", job.id)
    expect(page.locator("#summary")).to_contain_text("The matrices are coding, other.")
    for name in "other", "coding":
        page.locator("#matrix").press("ArrowDown" if name == "other" else "ArrowUp")
        low = np.sort(matrices[name][:].ravel())[36]
        expect(page.locator(".scale")).to_contain_text(f"≤ {round(low, 3):g}")
        expect(page.locator("#matrix")).to_be_focused()
    expect(page.locator("#downloads")).to_contain_text("whose files only the command writes")


def test_a_table_is_submitted_from_the_cohorts_and_downloaded(page: Page, ann: Caller):
    york, leeds = genotypes(8, 4500, 30), genotypes(9, 70, 30)
    names = [f"s{row}" for row in range(70)]
    ids = ann.upload(york, name="York"), ann.upload(leeds, name="<b>Leeds<b>", labels={"samples": names})
    ann.finish(*ids)
    sign_in(page, ann.token)
    page.get_by_role("link", name="Cohorts").click()
    page.get_by_label("Search cohorts").fill("leeds")
    expect(page.locator("#cohorts tbody tr")).to_have_count(1)
    expect(page.locator("#cohorts tbody tr")).to_contain_text("<b>Leeds<b>")
    press(page, "New job", "#cohorts")
    page.get_by_role("radio", name="Table").check()
    page.get_by_label("Against").select_option(ids[0])
    expect(page.locator("#forecast")).to_contain_text("ready at once")
    press(page, "Submit")
    assert np.array_equal(np.load(download(page, "_b_Leeds_b_-York.npy")), product(leeds, york))
    assert json.loads(download(page, "_b_Leeds_b_-York.npy.json").read_text())["row_samples"] == names

    ann.finish(ids[0])
    for search, many in (("leeds", 2), ("hull", 0), ("york", 3)):
        page.get_by_label("Search jobs").fill(search)
        expect(page.locator("#ended a.job")).to_have_count(many)
    page.locator("#ended a.job").first.click()
    assert np.array_equal(np.load(download(page, "York.npy")), product(york, york))


def test_a_running_job_shows_its_time_left_is_cancelled_and_then_deleted(
    page: Page, cluster: Cluster, ann: Caller
):
    cluster.wait_for_state("live")
    cohort = ann.upload(genotypes(10), name="york")
    sign_in(page, ann.token)
    with cluster.holding():
        job = ann.submit(cohort)["id"]
        expect(page.locator("#job .state")).to_have_text("running")
        expect(page.locator("#queue")).to_contain_text(re.compile(r"about [\d.]+ (s|min|h) left"))
        expect(page.locator("#job")).to_contain_text("Slower than expected, because")
        press(page, "Cancel")
        press(page, "Keep it")
        assert ann.ask("GET", f"/jobs/{job}")["state"] == "running"
        press(page, "Cancel")
        press(page, "Cancel the job")
        expect(page.locator("#job .state")).to_have_text("cancelled")
    press(page, "Delete", "#job")
    press(page, "Delete", "#ask")
    expect(page.locator("a.job")).to_have_count(0)
    ann.refused("not-found", "GET", f"/jobs/{job}")


def test_a_result_is_shared_read_logged_and_taken_back(page: Page, ann: Caller, bob: Caller):
    job = ann.finish(ann.upload(genotypes(11), name="york"))["id"]
    sign_in(page, ann.token)
    press(page, "Share", "#job")
    for who, said in (("nobody", "neither a user"), (bob.name, f"{bob.name}Take back")):
        page.get_by_label("User or group").fill(who)
        press(page, "Share", "#share")
        expect(page.locator("#share")).to_contain_text(said)
    press(page, "Close")
    press(page, "Sign out")

    sign_in(page, bob.token)
    expect(page.locator("#shared a.job")).to_contain_text("york")
    expect(page.locator(".heat > canvas")).to_be_visible()
    expect(page.locator("#job button")).to_have_count(0)
    press(page, "Sign out")

    sign_in(page, ann.token)
    press(page, "Share", "#job")
    press(page, "Take back")
    expect(page.locator("#recipients")).to_have_text("Only you have it.")
    bob.refused("not-found", "GET", f"/jobs/{job}")
    press(page, "Close")
    page.get_by_role("link", name="Log", exact=True).click()
    expect(page.locator("#audit")).to_contain_text(re.compile(f"unshare.*{bob.name}read"))


def test_sharing_and_deleting_a_grown_cohort_mean_all_its_versions(page: Page, ann: Caller, bob: Caller):
    client = ann.cluster.connect(ann.token)
    first = client.upload(genotypes(14), "study")
    client.append(first, genotypes(15))
    first.share_with(bob.name)
    sign_in(page, ann.token)
    page.get_by_role("link", name="Cohorts").click()
    page.get_by_label("Search cohorts").fill(ann.name)
    expect(page.locator("#cohorts strong")).to_have_text(["study (version 2)", "study (version 1)"])
    press(page, "Share", newest := "#cohorts tbody tr:first-child")
    expect(page.locator("#recipients")).to_contain_text(f"{bob.name} (another version)")
    press(page, "Close")
    press(page, "Delete", newest)
    page.get_by_label("Delete all 2 versions").check()
    press(page, "Delete", "#ask")
    expect(page.locator("#ask")).to_be_hidden()
    for caller in (ann, bob):
        caller.refused("not-found", "GET", f"/cohorts/{first.id}")


def test_the_form_never_has_another_cohort_than_was_chosen(page: Page, ann: Caller):
    york, leeds, held = ann.upload(genotypes(16), name="york"), ann.upload(genotypes(17), name="leeds"), []
    sign_in(page, ann.token)
    page.get_by_role("link", name="Cohorts").click()
    press(page, "New job", f"tr:has-text('{york}')")
    expect(page.locator("[name=a]")).to_have_value(york)
    press(page, "Close")
    page.route("**/v1/cohorts", lambda route: held.append(route))
    press(page, "New job", f"tr:has-text('{leeds}')")
    assert page.locator("[name=a]").input_value() == ""
    page.unroute("**/v1/cohorts")
    expect(page.locator("[name=a]")).to_have_value(leeds)


def test_a_proxys_late_copy_of_a_refused_submission_starts_no_job(page: Page, ann: Caller, bob: Caller):
    share = f"/shares/{(cohort := bob.upload(genotypes(16)))}/{ann.name}"
    bob.ask("PUT", share)
    sign_in(page, ann.token)
    page.get_by_role("link", name="Cohorts").click()
    press(page, "New job", f"tr:has-text('{cohort}')")
    expect(page.locator("[name=a]")).to_have_value(cohort)
    bob.ask("DELETE", share)
    with page.expect_response(lambda each: each.url.endswith("/v1/jobs")) as answer:
        page.locator("#new-job").evaluate("form => form.requestSubmit()")
    assert answer.value.status == 404
    bob.ask("PUT", share)
    sent = answer.value.request
    assert ann.http.post("/jobs", content=sent.post_data, headers=sent.headers).is_client_error
    assert ann.ask("GET", "/jobs") == []


def test_a_revoked_user_leaves_nothing_in_the_tab(page: Page, cluster: Cluster, ann: Caller):
    cohort = ann.upload(genotypes(18), name="secret-study")
    sign_in(page, ann.token)
    page.get_by_label("Search jobs").fill("secret")
    submit(page, "Kinship", cohort)
    cluster.connect().revoke_user(ann.name)
    expect(page.get_by_label("Your token")).to_be_visible()
    expect(page.locator("#trouble")).to_contain_text("unknown or was revoked")
    assert "secret" not in page.content() + page.locator("#search").input_value()


def test_a_result_is_read_past_a_silent_gateway_and_a_failed_request(page: Page, ann: Caller):
    ann.finish(ann.upload(calls := genotypes(21), name="york"))

    def with_a_silent_gateway_first(route):
        listing = (answer := route.fetch()).json()
        for bundle in listing["bundles"]:
            bundle["urls"].insert(0, bundle["urls"][0] + "&silent")
        route.fulfill(response=answer, json=listing)

    page.route("**/bundle-urls", with_a_silent_gateway_first)
    page.route(lambda url: url.endswith("&silent"), lambda _: None)
    page.route("**/manifest?*", lambda route: route.abort(), times=1)
    sign_in(page, ann.token)
    expect(page.locator(".heat > canvas")).to_be_visible()
    assert np.array_equal(np.load(download(page, "york.npy")), product(calls, calls))


def test_a_search_lists_the_pairs_of_the_very_id_first(page: Page, ann: Caller):
    cohort = ann.upload(genotypes(22, 80, 400), labels={"samples": [str(row) for row in range(80)]})
    ann.finish(cohort, reducer="kinship")
    sign_in(page, ann.token)
    page.get_by_label("Find a sample").fill("7")
    rows = page.locator(".pairs tbody tr").all_inner_texts()
    assert ["7" in row.split()[:2] for row in rows[:80]] == [True] * 79 + [False]


def test_a_search_lists_an_id_before_those_that_differ_only_in_case(page: Page, ann: Caller):
    names = ["Ab", "AB", "ab", *map(str, range(127))]
    ann.finish(ann.upload(genotypes(26, 130, 400), labels={"samples": names}), reducer="kinship")
    sign_in(page, ann.token)
    page.get_by_label("Find a sample").fill("AB")
    rows = page.locator(".pairs tbody tr").all_inner_texts()
    assert ["AB" in row.split()[:2] for row in rows] == [True] * 129 + [False] * 171


def test_no_file_of_a_matrix_is_given_if_gcta_would_misread_an_id(page: Page, ann: Caller):
    names = ["a b", *map(str, range(39))]
    ann.finish(ann.upload(genotypes(27), name="york", labels={"samples": names}), reducer="grm")
    sign_in(page, ann.token)
    for ending in "bin", "N.bin", "id", "json":
        press(page, f"↓ york.grm.{ending}")
        expect(page.locator("#downloads .error")).to_contain_text('misread the ID "a b"')
        page.reload()


def test_loadings_come_without_their_cohort_and_are_not_listed_as_genotypes(
    page: Page, ann: Caller, bob: Caller, tmp_path
):
    client = ann.cluster.connect(ann.token)
    york = client.upload(write_bed(tmp_path / "york.bed", genotypes(28, 40, 400).astype(np.int8)), "york")
    job = (components := kinmul.pca(york, 2, client)).outline.job
    kinmul.project(york, components, client)
    ann.ask("PUT", f"/shares/{job}/{bob.name}")
    with pytest.warns(match="do not name their markers"):
        bob.cluster.connect(bob.token).job(job).result().save(tmp_path / "bobs")
    sign_in(page, bob.token)
    assert download(page, "york.loadings").read_text() == (tmp_path / "bobs.loadings").read_text()
    expect(page.locator("#downloads .warning")).to_contain_text("do not name their markers")
    press(page, "Sign out")

    sign_in(page, ann.token)
    page.get_by_role("link", name="Cohorts").click()
    page.get_by_label("Search cohorts").fill(ann.name)
    expect(page.locator("#cohorts tr:has-text('Not genotypes') button")).to_have_text(["Share", "Delete"])
    press(page, "New job", "#cohorts")
    expect(page.locator("[name=a]")).to_have_value(york.id)
    expect(page.locator("[name=a] option", has_text=ann.name)).to_have_count(1)


def test_the_plot_reaches_the_kinship_of_an_inbred_duplicate(page: Page, ann: Caller):
    draw, client = np.random.default_rng(0), ann.cluster.connect(ann.token)
    calls = draw.binomial(2, 0.5, (60, 4000)).astype(np.int8)
    calls[:2] = 2 * draw.integers(2, size=4000)
    options = {"method": "pc-relate", "pcs": draw.normal(size=(60, 1)), "train": np.arange(60) > 1}
    pairs = kinmul.kinship(calls, min=0.2, client=client, **options)
    assert pairs.read()["kinship"].max() > 0.9
    sign_in(page, ann.token)
    expect(page.locator("#job h3")).to_have_text(re.compile(r"^PC-Relate kinship of \S+$"))
    assert page.locator(".pairs circle").evaluate("dot => dot.cy.baseVal.value") > 8


def test_odd_tokens_and_addresses_are_not_blamed_on_the_coordinator(page: Page, ann: Caller):
    sign_in(page, f"“{ann.token}”")
    expect(page.locator("#trouble")).to_contain_text("without quotes")
    expect(page.get_by_label("Your token")).to_be_visible()
    sign_in(page, ann.token)
    page.evaluate("location.hash = 'search/50%'")
    expect(page.locator("#search")).to_have_value("50%")


def test_a_newer_job_does_not_replace_the_result_that_is_being_read(page: Page, ann: Caller):
    ann.finish(ann.upload(genotypes(19), name="york"))
    sign_in(page, ann.token)
    expect(page.locator(".heat > canvas")).to_be_visible()
    ann.finish(ann.upload(genotypes(20), name="leeds"))
    expect(page.locator("#ended a.job")).to_have_count(2)
    assert "york" in page.locator("#job h3").inner_text()


def test_nothing_that_the_page_sends_or_keeps_outlasts_its_coordinator(
    page: Page, cluster: Cluster, ann: Caller
):
    """N161: whoever takes the port of a stopped coordinator hears the one, and can read the other."""
    sent = set()
    page.on("request", lambda request: sent.add(request.headers.get("authorization")))
    sign_in(page, ann.token)
    expect(page.locator("main")).to_be_visible()
    kept = {
        f"Bearer {each}" for each in page.evaluate("Object.values({ ...sessionStorage, ...localStorage })")
    }

    def answers(credentials):
        url = f"{cluster.url}/v1/me"
        return {
            httpx.get(url, headers={"Authorization": each}, timeout=60).status_code for each in credentials
        }

    assert answers(heard := sent - {None} | kept) == {200}
    cluster["coordinator-0"].restart()
    wait_until(
        lambda: all(each.state == "live" for each in cluster.connect().workers()), "the pool to be back"
    )
    assert answers([f"Bearer {ann.token}"]) == {200} and answers(heard) == {401}
    expect(page.locator("#trouble")).to_contain_text("has restarted; sign in again")
    sign_in(page, ann.token)
    expect(page.locator("main")).to_be_visible()


def test_a_tokens_stored_hash_makes_no_pass(cluster: Cluster, ann: Caller):
    """N1203: a backup has those hashes."""
    hashed, run = proof.token_hash(ann.token), httpx.get(f"{cluster.url}/web/run", timeout=60).content

    def answer(secret):
        pad = hashlib.pbkdf2_hmac("sha256", hashed.encode(), run, 1, len(secret))
        made = f"Bearer page.{hashed[:16]}{bytes(a ^ b for a, b in zip(pad, secret, strict=True)).hex()}"
        return httpx.get(f"{cluster.url}/v1/me", headers={"Authorization": made}, timeout=60).status_code

    assert [answer(ann.token.encode()), answer(hashed.encode()), answer(bytes(32))] == [200, 401, 401]
