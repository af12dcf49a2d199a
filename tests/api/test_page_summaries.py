"""The web page shows a result's warnings."""

import numpy as np
from playwright.sync_api import Page, expect

import kinmul
from tests import needs
from tests.api.caller import Caller, genotypes
from tests.api.test_page import browser, page, sign_in  # noqa: F401
from tests.client.support import MISSING
from tests.steps.local import populations

# ruff: noqa: F811

pytestmark = needs.program("chromium")


def test_the_page_warns_that_components_are_approximate(page: Page, ann: Caller):
    calls = np.ma.masked_equal(populations(5001, 200, missing=0.06), 3).astype(np.int8).filled(MISSING)
    found = kinmul.pca(calls, 2, ann.cluster.connect(ann.token), approx=True, missing="pairwise")
    sign_in(page, ann.token)
    expect(page.locator("#summary .warning")).to_have_text(found.warnings())
    expect(page.locator("#summary .warning").first).to_contain_text("taken from the two call rates")


def test_markup_in_ids_and_names_stays_text_in_warnings_and_titles(page: Page, ann: Caller):
    names, calls = ["<img/src=x>", "<b>&amp;", *map(str, range(38))], genotypes(1, 40, 3000)
    cohort = ann.upload(np.vstack([calls[1:2], calls[1:]]), name="<i>york", labels={"samples": names})
    ann.finish(cohort, reducer="kinship", minimum=0.2)
    sign_in(page, ann.token)
    expect(page.locator("#summary .warning")).to_contain_text("<img/src=x> = <b>&amp;")
    expect(page.locator("#job h3")).to_have_text("Kinship of <i>york")
    assert not page.locator("#summary img, #summary b, #job i").count()
