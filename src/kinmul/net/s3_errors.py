"""What an S3's error means, for nodes and clients alike."""

import re

from kinmul.errors import Refused

OTHER_CLOCK = "its clock differs from this machine's; run NTP on every machine"
_CODE = re.compile(r"<Code>(\w{1,60})<")
_FULL = {"QuotaExceeded", "XMinioAdminBucketQuotaExceeded", "XMinioStorageFull"}
_CAUSES = {
    "the bucket does not exist; create it, or correct the setting `bucket`": ["NoSuchBucket"],
    "it does not know the access key; correct secrets.store_access_key, or the command that gives it": [
        "InvalidAccessKeyId"
    ],
    "the signature is wrong; correct secrets.store_secret_key, and let no proxy change the host or path": [
        "SignatureDoesNotMatch"
    ],
    "it rejects the temporary credentials; check external.store_credentials_command": [
        "ExpiredToken",
        "InvalidToken",
        "InvalidTokenId",
    ],
    "the bucket is in another region; correct external.store_region, and the endpoint if it names one": [
        "AuthorizationHeaderMalformed",
        "AuthorizationQueryParametersError",
        "InvalidRegion",
        "PermanentRedirect",
    ],
    "it wants the bucket in the host's name; set external.store_virtual_hosted": [
        "PathStyleDomainForbidden",
        "SecondLevelDomainForbidden",
    ],
    OTHER_CLOCK: ["RequestTimeTooSkewed"],
}


def code(text: str) -> str:
    """The error's code in a text that holds its XML, or an empty string."""
    return found[1] if (found := _CODE.search(text)) else ""


def is_full(status: int, text: str) -> bool:
    return status == 507 or code(text) in _FULL


def no_room(what: str) -> Refused:
    advice = "delete cohorts or tables, or ask the operator for more space"
    return Refused("no-room", f"the store is full and has no room for {what}; {advice}")


def describe(status: int, text: str) -> str:
    """The status and the code, with the cause and the remedy if they are known."""
    found = code(text)
    causes = (cause for cause, codes in _CAUSES.items() if found in codes)
    return ": ".join([f"HTTP {status} {found}".rstrip(), *causes])
