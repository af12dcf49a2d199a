from kinmul.client.cohorts.inputs import read_inputs
from kinmul.data.cohorts.pairing import pair
from kinmul.data.cohorts.reading import Reading


def open_inputs(a, b=None, **options):
    return read_inputs(a, b, Reading(**options))


def match(a, b, **options):
    return pair(a, b, Reading(absent="missing", **options))
