"""Reading plans. A worker that dropped a field which it does not know would compute something else."""

from typing import Any

import msgspec

from kinmul.errors import Refused
from kinmul.planning.plan import Plan
from kinmul.protocol.steps import Lead


def _refusal(cause: object) -> Refused:
    return Refused("bad-input", f"a worker does not understand the job's plan ({cause}); upgrade it")


def read_plan(text: bytes) -> Plan:
    try:
        plan = msgspec.json.decode(text, type=Plan)
    except msgspec.ValidationError as error:
        raise _refusal(error) from None
    _require_known(msgspec.json.decode(text), plan)
    return plan


def read_lead(payload: bytes) -> Lead:
    """Outside its plan, the message may have unknown fields, like any other."""
    lead = msgspec.msgpack.decode(payload, type=Lead)
    _require_known(msgspec.msgpack.decode(payload)["plan"], lead.plan)
    return lead


def _require_known(sent: Any, read: Any) -> None:
    """`sent` was decoded without a type, and `read` from the same bytes with one."""
    if isinstance(read, msgspec.Struct) and isinstance(sent, dict):
        names = dict(zip(read.__struct_encode_fields__, read.__struct_fields__, strict=True))
        for name in sent.keys() - {read.__struct_config__.tag_field}:
            if name not in names:
                raise _refusal(f"it has the field `{name}`")
            _require_known(sent[name], getattr(read, names[name]))
    elif isinstance(read, tuple) and isinstance(sent, list):
        for sent_item, read_item in zip(sent, read, strict=False):
            _require_known(sent_item, read_item)
