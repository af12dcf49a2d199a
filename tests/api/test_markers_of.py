"""An upload may name a cohort for its marker labels, and a job's test of its markers is not repeated."""

from tests.api.caller import Caller, genotypes

A = genotypes(1)
MARKERS = {"names": [f"rs{n}" for n in range(60)], "chromosomes": ["1"] * 59 + ["23"]}
SHEEP = [{"step": "chr-set", "value": 26, "samples": 40, "markers": 60}]


def test_the_copy_equals_the_labels_as_sent_and_outlives_its_original(ann: Caller, bob: Caller):
    panel = ann.upload(genotypes(2), labels={"markers": MARKERS}, shared=True)
    own = {"samples": [f"s{n}" for n in range(40)]}
    both = bob.upload(A, labels=own, markers_of=panel), bob.upload(A, labels=own | {"markers": MARKERS})
    ann.ask("DELETE", f"/cohorts/{panel}")
    copied, sent = (bob.ask("GET", f"/cohorts/{each}") for each in both)
    assert (copied["label_digests"], copied["size_bytes"]) == (sent["label_digests"], sent["size_bytes"])
    copied, sent = (bob.ask("GET", f"/cohorts/{each}/labels") for each in both)
    assert copied == sent and copied["markers"]["names"] == MARKERS["names"]


def test_a_hidden_cohort_another_count_and_two_lists_are_refused(ann: Caller, bob: Caller):
    hidden, (upload, digests) = ann.upload(A, labels={"markers": MARKERS}), bob.stage(A)

    def refused(reason, **fields):
        return bob.refused(reason, "POST", f"/uploads/{upload}/complete", digests=digests, **fields)

    said = refused("not-found", markers_of=hidden)
    assert said.replace(hidden, "none") == refused("not-found", markers_of="none")
    assert "has 61 markers" in refused("bad-input", markers_of=bob.upload(genotypes(3, markers=61)))
    assert "both" in refused("bad-input", markers_of=bob.upload(A), labels={"markers": MARKERS})
    assert not bob.ask("POST", f"/uploads/{upload}/complete", digests=digests)["has_marker_labels"]


def test_markers_that_have_passed_as_a_sheeps_are_still_refused_as_peoples(ann: Caller):
    sheep = ann.upload(A, labels={"markers": MARKERS, "steps": SHEEP})
    people = ann.upload(A, markers_of=sheep)
    for _ in range(2):
        ann.ask("POST", "/plans", a=sheep, reducer="kinship")
        assert "1 markers on X" in ann.refused("bad-input", "POST", "/plans", a=people, reducer="kinship")
