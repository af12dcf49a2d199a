from kinmul.client.inputs import read_inputs
from kinmul.genotypes.reading import Reading


def open_inputs(a, b=None, **options):
    return read_inputs(a, b, Reading(**options))
