"""The API, fuzzed from its own OpenAPI description."""

import json

import numpy as np
import pytest
import schemathesis
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from schemathesis import GenerationMode
from schemathesis.specs.openapi.checks import response_schema_conformance, status_code_conformance

from tests.api.caller import Caller, genotypes, product
from tests.cluster import Cluster

A = genotypes(1)
PATIENCE_S = 100

BROKEN = ["\0", "\ud800", "%s'; --", "%(user)s", "\\", "é" * 150]
NESTED = json.loads("[" * 300 + "]" * 300)


@pytest.mark.parametrize("mode", list(GenerationMode))
def test_no_request_makes_the_service_fail_or_hang(cluster: Cluster, ann: Caller, mode: GenerationMode):
    """Half the requests name things that exist, since random IDs would all end at not-found."""
    fuzzer = Caller(cluster, Caller(cluster).ask("POST", "/users", name=mode.value, admin=True)["token"])
    kept = ann.finish(ann.upload(A))["id"]
    schema = schemathesis.openapi.from_url(f"{cluster.url}/openapi.json")
    operations = [operation.ok() for operation in schema.get_all_operations()]
    succeeded = set()
    for operation in sorted(operations, key=lambda operation: operation.method.upper() == "DELETE"):
        cohort, (upload, digests) = fuzzer.upload(A), fuzzer.stage(A)
        real = {
            "reference": cohort,
            "upload_id": upload,
            "job_id": fuzzer.finish(cohort)["id"],
            "name": Caller.new_user(cluster).ask("GET", "/me")["name"],
            "a": cohort,
            "b": cohort,
            "digests": digests,
        }
        if mode is GenerationMode.NEGATIVE and not (
            operation.body or operation.path_parameters or operation.query
        ):
            continue

        @settings(
            max_examples=60, deadline=None, database=None, derandomize=True, suppress_health_check=HealthCheck
        )
        @given(case=operation.as_strategy(generation_mode=mode), aimed=st.booleans())
        def fuzz(real: dict, case: schemathesis.Case, aimed: bool) -> None:
            for part in (case.path_parameters, case.body):
                if aimed and isinstance(part, dict):
                    part.update({name: real[name] for name in part.keys() & real.keys()})
            answer = case.call(headers={"Authorization": f"Bearer {fuzzer.token}"}, timeout=PATIENCE_S)
            assert answer.status_code < 500, answer.text
            case.validate_response(answer, checks=[status_code_conformance, response_schema_conformance])
            if answer.status_code < 300:
                succeeded.add(case.operation.label)

        fuzz(real)

    if mode is GenerationMode.POSITIVE:
        assert succeeded >= {each.label for each in operations if "/workers/" not in each.label}
    assert np.array_equal(ann.table(kept), product(A, A))


@pytest.mark.parametrize("text", BROKEN, ids=ascii)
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
