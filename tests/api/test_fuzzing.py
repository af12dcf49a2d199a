"""The API, fuzzed from its own OpenAPI description."""

import json
import os
import secrets
from collections import Counter

import numpy as np
import pytest
import schemathesis
from hypothesis import given, settings
from hypothesis import strategies as st
from schemathesis import GenerationMode
from schemathesis.specs.openapi.checks import response_schema_conformance, status_code_conformance

from kinmul.protocol.numbers import to_text
from tests.api.caller import Caller, genotypes
from tests.matrices import product

A = genotypes(1)
TIMEOUT_S = 100
EXAMPLES = int(os.environ.get("KINMUL_FUZZ_EXAMPLES", "40"))  # for each route, valid and invalid

BROKEN = ["\0", "\ud800", "%s'; --", "%(user)s", "\\", "é" * 150]
NESTED = json.loads("[" * 300 + "]" * 300)


def operations_of(caller: Caller) -> list[schemathesis.APIOperation]:
    description = caller.http.get(f"{caller.cluster.url}/openapi.json").json()
    for methods in description["paths"].values():
        for operation in methods.values():
            operation.pop("security", None)  # or most invalid requests would merely lack their token
    return [found.ok() for found in schemathesis.openapi.from_dict(description).get_all_operations()]


def furnished(admin: Caller) -> tuple[Caller, dict[str, object]]:
    """A new administrator, and values that exist for the fields of these names."""
    told = admin.ask("POST", "/users", name=f"fuzzer-{secrets.token_hex(4)}", admin=True)
    fuzzer = Caller(admin.cluster, told["token"])
    cohort, (upload, digests) = fuzzer.upload(A), fuzzer.stage(A)
    job, user = fuzzer.finish(cohort)["id"], Caller.new_user(fuzzer.cluster).ask("GET", "/me")["name"]
    admin.ask("DELETE", f"/users/{user}/token")  # so that their data may be erased
    named = {"upload_id": upload, "digests": digests, "job_id": job, "group": f"{told['name']}:lab"}
    named |= dict.fromkeys(("name", "recipient", "member"), user)
    return fuzzer, named | dict.fromkeys(("reference", "subject", "a", "b"), cohort)


def derivation(fuzzer: Caller, parent: object) -> dict[str, object]:
    """An upload that has a parent, and a choice that fits it."""
    upload = fuzzer.ask("POST", "/uploads", key="derived", samples=1, markers=1, parent=parent)["id"]
    return {"upload_id": upload, "first_chunk": 0} | dict.fromkeys(
        ("rows", "columns", "swapped"), to_text([0])
    )


def fuzz(
    fuzzer: Caller, cases: st.SearchStrategy[schemathesis.Case], things: dict[str, object]
) -> Counter[int]:
    """How often each status came. Half the requests name real things, since random IDs end at not-found."""
    statuses: Counter[int] = Counter()

    @settings(max_examples=EXAMPLES, derandomize=True)
    @given(case=cases, astray=st.booleans())
    def send(case: schemathesis.Case, astray: bool) -> None:
        job = case.body.get("job") if isinstance(case.body, dict) else None
        for part in (case.path_parameters, case.body, job):
            if not astray and isinstance(part, dict):
                part.update({name: things[name] for name in part.keys() & things.keys()})
        answer = case.call(
            fuzzer.cluster.url, headers={"Authorization": f"Bearer {fuzzer.token}"}, timeout=TIMEOUT_S
        )
        assert answer.status_code < 500, answer.text
        case.validate_response(answer, checks=[status_code_conformance, response_schema_conformance])
        statuses[answer.status_code] += 1

    send()
    return statuses


@pytest.mark.parametrize("mode", list(GenerationMode))
def test_no_request_makes_the_service_fail_or_hang(admin: Caller, ann: Caller, mode: GenerationMode):
    kept, (fuzzer, things) = ann.finish(ann.upload(A))["id"], furnished(admin)
    for operation in operations_of(admin):
        if mode is GenerationMode.NEGATIVE and not (
            operation.body or operation.path_parameters or operation.query
        ):
            continue
        named = things
        if operation.path.endswith("/derive"):
            named = things | derivation(fuzzer, things["a"])
        if operation.path.endswith("/expected-jobs"):
            named = things | {"sent": {fuzzer.stage(genotypes(3))[0]: [0]}}
        if operation.label == "DELETE /v1/uploads/{upload_id}":  # the other has been completed by now
            named = things | {"upload_id": fuzzer.begin(genotypes(2))["id"]}
        if operation.path.endswith(("/pairs", "/text")):
            named = things | {"job_id": fuzzer.finish(things["a"], reducer="kinship")["id"]}
        statuses = fuzz(fuzzer, operation.as_strategy(generation_mode=mode), named)
        print(operation.label, dict(statuses))
        if mode is GenerationMode.POSITIVE and "/workers/" not in operation.label:
            assert min(statuses) < 300, f"the fuzzer never got past the refusals of {operation.label}"
        if operation.method.upper() == "DELETE" or operation.path == "/v1/uploads":
            fuzzer, things = furnished(admin)  # the old one has lost its things, or used up its uploads
    assert np.array_equal(ann.table(kept), product(A, A))


@pytest.mark.parametrize("text", BROKEN, ids=lambda text: ascii(text[:8]))
def test_text_that_a_description_cannot_generate_does_no_harm(ann: Caller, text: str):
    def post(path: str, **body: object) -> None:
        answer = ann.http.post(path, content=json.dumps(body), headers={"Content-Type": "application/json"})
        assert answer.status_code < 500, body

    a = ann.upload(A, labels={"markers": {"names": ["x"] * 60}})
    for labels in (
        {"samples": [text] * 40, "sources": [text]},
        {"markers": {"names": [text] * 60}},
        {"alignment": {text: [text, 10**30, float("nan")]}},
        {"alignment": {"deep": NESTED}},
        {text: text},
    ):
        upload, digests = ann.stage(A)
        post(f"/uploads/{upload}/complete", digests=digests, labels=labels)
        post("/jobs", a=upload, b=a, key=text)
        assert ann.send("GET", f"/cohorts/{upload}/labels").status_code < 500
        if ann.send("GET", f"/cohorts/{upload}").is_success:
            ann.ask("GET", f"/jobs/{ann.finish(upload)['id']}/manifest")
    post("/uploads", key=text, samples=1, markers=1)
    post("/jobs", a=text, minimum=float("inf"))
    ann.ask("GET", "/jobs")
    for body in (b"[" * 50_000, b"\xff\xfe", b'{"p": ' + b"9" * 5000 + b"}"):
        assert ann.http.post(
            "/jobs", content=body, headers={"Content-Type": "application/json"}
        ).is_client_error
