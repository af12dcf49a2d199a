"""Saves a result of the stored cluster of 5be2bace. Both versions run this."""

import hashlib


def fingerprint(result, path):
    """The hash of the result's main file, which it saves at `path`."""
    result.save(str(path).removesuffix(".grm.bin").removesuffix(".eigenvec"))
    return hashlib.sha256(path.read_bytes()).hexdigest()
