"""A later version may add a field to any message. For plans, see tests/upgrade/test_new_plans.py."""

import importlib
import inspect
from unittest.mock import Mock

import msgspec
import pytest

from kinmul.data.chunks import digest
from kinmul.net import http
from kinmul.protocol.replies import Tag, seal
from kinmul.protocol.tasks import Address, Assignment, Check, JobAssignment, Source
from kinmul.worker import peers
from kinmul.worker.tasks.context import JobContext
from tests.coordinator.test_owned import PLAN

MODULES = (
    "protocol.tasks",
    "protocol.tiles",
    "protocol.members",
    "protocol.replies",
    "engine.messages",
    "net.calls",
)


def with_news(message):
    """With one more field in each of its structs."""
    if isinstance(message, dict):
        named = all(isinstance(key, str) for key in message)
        return {key: with_news(value) for key, value in message.items()} | ({"new": [1]} if named else {})
    return list(map(with_news, message)) if isinstance(message, list | tuple) else message


@pytest.mark.parametrize("module", MODULES)
def test_no_message_goes_by_position_or_refuses_a_field(module):
    found = inspect.getmembers(importlib.import_module(f"kinmul.{module}"), inspect.isclass)
    own = (each for _, each in found if each.__module__.endswith(module))
    structs = [each.__struct_config__ for each in own if issubclass(each, msgspec.Struct)]
    assert structs and not any(each.array_like or each.forbid_unknown_fields for each in structs)


def test_an_assignment_with_new_fields_means_the_same():
    check = Check(1, 0, 0, Source(3, 2, 0), 1.0)
    job = JobAssignment("job", 1, 0, 0, (check,), (), peers={3: Address("maker", "host", 1)})
    sent = Assignment("one", 1, 0, (job,))
    later = msgspec.msgpack.encode(with_news(msgspec.msgpack.decode(msgspec.msgpack.encode(sent))))
    assert msgspec.msgpack.decode(later, type=Assignment) == sent


def test_a_piece_with_new_fields_means_the_same():
    piece = seal(Tag("job", "plan", 1, 2, 3, 4, 5), b"bytes", "digest", 0.5, "voucher")
    reply = peers._pack([piece])
    later = {name: with_news(msgspec.json.decode(value)) for name, value in reply.headers.items()}
    headers = {name: msgspec.json.encode(value).decode() for name, value in later.items()}
    assert peers._unpack(http.Reply(200, reply.body, headers)) == [piece]


def test_a_tag_has_the_digest_of_the_plan_as_it_was_sent():
    sent = msgspec.json.format(msgspec.json.encode(PLAN))
    context = JobContext("job", 1, sent, Mock())
    assert context.plan == PLAN
    assert context.tag(0, 0, 0, 0).plan == digest(sent) != PLAN.digest
