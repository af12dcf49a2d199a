"""Each of the web page's buttons is pressed after its job or its cohort has changed."""

import pytest
from playwright.sync_api import Page, expect

from tests import needs
from tests.api.caller import Caller, genotypes
from tests.api.test_page import browser, download, page, press, sign_in  # noqa: F401
from tests.client.support import write_bed
from tests.cluster import Cluster

# ruff: noqa: F811

pytestmark = needs.program("chromium")


def open_cohorts(page: Page, user: Caller, *titles: str) -> None:
    sign_in(page, user.token)
    page.get_by_role("link", name="Cohorts").click()
    page.get_by_label("Search cohorts").fill(user.name)
    expect(page.locator("#cohorts strong")).to_have_text(list(titles))


def refresh(page: Page, *titles: str) -> None:
    """Has the page read the list again at once, as it does every ten seconds."""
    page.evaluate("dispatchEvent(new Event('hashchange'))")
    expect(page.locator("#cohorts strong")).to_have_text(list(titles))


def row(title: str) -> str:
    return f"#cohorts tr:has(strong:text-is('{title}'))"


def stored(user: Caller) -> set[str]:
    return {each["id"] for each in user.ask("GET", "/cohorts") if each["user"] == user.name}


def some(cohort, samples: int):
    return cohort.filter(keep=[f"york{nth}" for nth in range(samples)])


def going(page: Page) -> list[str]:
    """The titles of the cohorts that the open question lists."""
    return [line.rpartition(" (")[0] for line in page.locator("#going li").all_inner_texts()]


def confirm_deletion(page: Page) -> None:
    press(page, "Delete", "#ask")
    expect(page.locator("#ask")).to_be_hidden()


def test_a_cohorts_buttons_act_on_what_its_row_says_now(page: Page, ann: Caller):
    """The list keeps its length, so the row of version 1 stays in its place."""
    client = ann.cluster.connect(ann.token)
    first, scratch = client.upload(genotypes(1), "panel"), client.upload(genotypes(2), "scratch")
    open_cohorts(page, ann, "scratch", "panel")
    second = client.append(first, genotypes(3))
    scratch.delete()
    refresh(page, "panel (version 2)", "panel (version 1)")

    for cohort, title, search in (
        (second, "panel (version 2)", "panel"),
        (first, "panel (version 1)", first.id),
    ):
        press(page, "New job", row(title))
        expect(page.locator("[name=a]")).to_have_value(cohort.id)
        press(page, "Close")
        press(page, "Share", row(title))
        expect(page.locator("#share-title")).to_have_text(f"Share {title}")
        press(page, "Close")
        links = page.locator(f"{row(title)} a").evaluate_all("all => all.map(link => link.hash)")
        assert links == [f"#search/{search}", f"#audit/{cohort.id}"]
    press(page, "Delete", row("panel (version 1)"))
    assert going(page) == ["panel (version 1)"]
    expect(page.locator("#going")).to_contain_text("A later version stays, and has these samples too.")
    press(page, "Delete", "#ask")
    expect(page.locator("#ask")).to_be_hidden()
    assert stored(ann) == {second.id}


def test_a_version_that_came_after_the_question_is_not_deleted(page: Page, ann: Caller):
    client = ann.cluster.connect(ann.token)
    versions = [client.upload(genotypes(4), "panel")]
    open_cohorts(page, ann, "panel")
    for title in "panel", "panel (version 2)":
        press(page, "Delete", row(title))
        versions.append(client.append(versions[-1], genotypes(4 + len(versions))))
        press(page, "Delete", "#ask")
        expect(page.locator("#ask-error")).to_contain_text("have changed meanwhile, so nothing was deleted")
        assert stored(ann) == {each.id for each in versions}
        press(page, "Keep it")

    def append_first(route):
        versions.append(client.append(versions[-1], genotypes(7)))
        route.continue_()

    page.route("**/v1/cohorts/*all_versions*", append_first, times=1)  # after the page's own look
    press(page, "Delete", row("panel (version 3)"))
    page.get_by_label("Delete all 3 versions").check()
    press(page, "Delete", "#ask")
    expect(page.locator("#ask-error")).to_contain_text("nothing was deleted")
    assert len(stored(ann)) == 4
    press(page, "Keep it")
    press(page, "Delete", row("panel (version 4)"))
    page.get_by_label("Delete all 4 versions").check()
    press(page, "Delete", "#ask")
    expect(page.locator("#ask")).to_be_hidden()
    assert not stored(ann)


@pytest.mark.filterwarnings("ignore:--keep left out")
def test_delete_takes_exactly_what_it_lists(page: Page, ann: Caller, tmp_path):
    client = ann.cluster.connect(ann.token)
    crop = [client.upload(write_bed(tmp_path / "york.bed", genotypes(20)), "crop")]
    for seed in range(21, 25):
        crop.append(client.append(crop[-1], write_bed(tmp_path / f"b{seed}-.bed", genotypes(seed))))
    ann.ask("PATCH", f"/cohorts/{crop[2].id}", name="frozen")
    scratch, named, once_named = (some(crop[4], n) for n in (5, 6, 7))
    of_scratch, of_first = some(scratch, 4), some(crop[0], 3)
    for cohort in once_named, named:
        ann.ask("PATCH", f"/cohorts/{cohort.id}", name="kept")
    sign_in(page, ann.token)
    page.get_by_role("link", name="Cohorts").click()

    def delete(cohort, *also, all_versions: bool = False) -> None:
        before, rows = stored(ann), page.locator("#cohorts tbody tr")
        expect(rows.filter(has_text=cohort.id)).to_have_count(1)
        titles = {
            each.id: rows.filter(has_text=each.id).locator("strong").inner_text() for each in (cohort, *also)
        }
        press(page, "Delete", f"#cohorts tr:has-text('{cohort.id}')")
        if all_versions:
            page.get_by_label("versions that have no other name").check()
        assert sorted(going(page)) == sorted(set(titles.values()))
        confirm_deletion(page)
        assert before - stored(ann) == titles.keys()
        expect(rows.filter(has_text=cohort.id)).to_have_count(0)

    delete(crop[4], scratch, of_scratch)
    delete(crop[2], crop[0], crop[1], crop[3], of_first, all_versions=True)
    assert stored(ann) == {named.id, once_named.id}


def test_a_filtered_cohort_that_came_after_the_question_is_not_deleted(page: Page, ann: Caller, tmp_path):
    client = ann.cluster.connect(ann.token)
    cohort = client.upload(write_bed(tmp_path / "york.bed", genotypes(25)), "panel")
    open_cohorts(page, ann, "panel")
    press(page, "Delete", row("panel"))
    filtered = some(cohort, 5)
    press(page, "Delete", "#ask")
    expect(page.locator("#ask-error")).to_contain_text("nothing was deleted")
    assert stored(ann) == {cohort.id, filtered.id}


def test_a_version_that_was_outgrown_meanwhile_is_not_shared(page: Page, ann: Caller, bob: Caller):
    client = ann.cluster.connect(ann.token)
    versions = [client.upload(genotypes(26), "study")]

    def append(route=None) -> None:
        versions.append(client.append(versions[-1], genotypes(26 + len(versions))))
        if route:
            route.continue_()

    def share(refused: bool) -> None:
        page.get_by_label("User or group").fill(bob.name)
        press(page, "Share", "#share")
        where, text = ("#share-error", "nothing was shared") if refused else ("#recipients", bob.name)
        expect(page.locator(where)).to_contain_text(text)
        press(page, "Close")

    open_cohorts(page, ann, "study")
    press(page, "Share", row("study"))
    append()
    share(refused=True)
    press(page, "Share", row("study (version 2)"))
    page.route("**/v1/shares/**", append, times=1)  # after the page's own look
    share(refused=True)
    assert not [each for each in bob.ask("GET", "/cohorts") if each["user"] == ann.name]

    press(page, "Share", row("study (version 3)"))
    expect(page.locator("#share-remark")).to_be_empty()
    share(refused=False)
    assert bob.ask("GET", "/cohorts/study")["id"] == versions[2].id
    press(page, "Share", row("study (version 1)"))
    expect(page.locator("#share-remark")).to_contain_text("This is an earlier version.")


def test_a_job_runs_on_an_earlier_version_only_if_that_was_chosen(page: Page, ann: Caller):
    client = ann.cluster.connect(ann.token)
    first = client.upload(genotypes(30), "study")
    open_cohorts(page, ann, "study")
    press(page, "New job", row("study"))
    page.get_by_role("radio", name="Table").check()
    expect(page.locator("#forecast")).to_contain_text("to store")
    second = client.append(first, genotypes(31))
    press(page, "Submit")
    expect(page.locator("#forecast")).to_contain_text(
        "no job was started. The form now has study (version 2)"
    )
    expect(page.locator("[name=a]")).to_have_value(second.id)
    assert not ann.ask("GET", "/jobs")

    page.locator("[name=a]").select_option(first.id)
    press(page, "Submit")
    expect(page.locator("#job h3")).to_have_text("Table of study (version 1)")
    assert [job["a"] for job in ann.ask("GET", "/jobs")] == [first.id]


def test_cancelling_a_job_that_has_ended_meanwhile_says_so(page: Page, ann: Caller):
    job = ann.finish(ann.upload(genotypes(32), name="york"))
    running = job | {"state": "running", "ended_at": None}
    page.route(f"**/jobs/{job['id']}?*", lambda route: route.fulfill(json=running))
    sign_in(page, ann.token)
    press(page, "Cancel", "#job")
    press(page, "Cancel the job")
    expect(page.locator("#ask-error")).to_contain_text("had already ended, and is done")


def test_a_cohort_that_took_the_name_after_the_question_is_not_deleted(page: Page, ann: Caller):
    first, second = ann.upload(genotypes(11), name="panel"), ann.upload(genotypes(12), name="other")
    open_cohorts(page, ann, "other", "panel")
    press(page, "Delete", row("panel"))
    for cohort, name in (first, "kept"), (second, "panel"):
        ann.ask("PATCH", f"/cohorts/{cohort}", name=name)
    press(page, "Delete", "#ask")
    expect(page.locator("#ask-error")).to_contain_text("have changed meanwhile, so nothing was deleted")
    assert stored(ann) == {first, second}


def test_the_buttons_of_a_job_that_was_watched_to_its_end(
    page: Page, cluster: Cluster, ann: Caller, bob: Caller
):
    """Cancel and Share then become Share and Delete. The number of buttons stays the same."""
    job = ann.finish(ann.upload(genotypes(8), name="york"))
    running = job | {"state": "running", "ended_at": None}
    page.route(f"**/jobs/{job['id']}?*", lambda route: route.fulfill(json=running))
    sign_in(page, ann.token)
    expect(page.locator("#job button")).to_have_text(["Cancel", "Share"])
    page.locator("#job").get_by_role("button", name="Share").focus()
    page.unroute(f"**/jobs/{job['id']}?*")
    expect(page.locator("#job button")).to_have_text(["Share", "Delete"])
    expect(page.locator("#job").get_by_role("button", name="Share")).to_be_focused()

    press(page, "Share", "#job")
    assert page.locator("dialog[open]").get_attribute("id") == "share"
    page.get_by_label("User or group").fill(bob.name)
    press(page, "Share", "#share")
    press(page, "Take back")
    expect(page.locator("#recipients")).to_have_text("Only you have it.")
    expect(page.get_by_label("User or group")).to_be_focused()
    press(page, "Close")
    press(page, "Delete", "#job")
    expect(page.locator("#question")).to_contain_text("Delete “Table of york”?")
    press(page, "Delete", "#ask")
    expect(page.locator("a.job")).to_have_count(0)
    ann.refused("not-found", "GET", f"/jobs/{job['id']}")


def test_the_buttons_follow_the_chosen_job_and_the_focus_stays(page: Page, ann: Caller):
    expect(page.get_by_label("Your token")).to_be_focused()
    york, leeds = (ann.finish(ann.upload(genotypes(9), name=name))["id"] for name in ("york", "leeds"))
    sign_in(page, ann.token)
    expect(page.locator("#job h3")).to_have_text("Table of leeds")
    link = page.locator(f"a.job[href='#{york}']")
    link.press("Enter")
    expect(link).to_have_attribute("aria-current", "true")
    expect(link).to_be_focused()
    download(page, "york.npy")
    expect(page.get_by_role("button", name="↓ york.npy", exact=True)).to_be_focused()
    press(page, "Delete", "#job")
    press(page, "Delete", "#ask")
    expect(page.locator("a.job")).to_have_count(1)
    assert [job["id"] for job in ann.ask("GET", "/jobs")] == [leeds]


def test_any_element_that_is_kept_has_the_latest_handlers(page: Page):
    pressed = page.evaluate("""async () => {
        const [{ button, html, show }, pressed, kept] = [await import("./web/dom.js"), [], new Set()];
        const drawn = [1, 2].map((nth) => button("Go", "same", () => pressed.push(nth)));
        for (const each of [...drawn, html("button", { type: "button", "data-about": "same" }, "Go")]) {
            show("pool", html("div", {}, each));
            kept.add(document.querySelector("#pool button"));
            document.querySelector("#pool button").click();
        }
        return [pressed, kept.size];
    }""")
    assert pressed == [[1, 2], 1]


def test_a_submission_whose_answer_was_lost_says_so_and_starts_one_job(page: Page, ann: Caller):
    cohort = ann.upload(genotypes(10), name="york")
    open_cohorts(page, ann, "york")
    press(page, "New job", "#cohorts")
    expect(page.locator("#forecast")).to_contain_text("to store")
    page.route("**/v1/jobs", lambda route: (route.fetch(), route.abort()), times=1)
    press(page, "Submit")
    expect(page.locator("#forecast")).to_contain_text("not known whether the job was accepted")
    press(page, "Submit")
    expect(page.locator("#submit")).to_be_hidden()
    assert [job["a"] for job in ann.ask("GET", "/jobs")] == [cohort]
