"""Somebody who has the genotypes and the lists, and prepares them as a methods paragraph says."""

import re
from dataclasses import replace

import numpy as np

from tests.roads import truth

_WORDS = re.compile(
    r"Batch (?P<batch>\d+):|batches (?P<batches>[\d,-]+) \(counts|(?P<whole>The whole cohort:)"
    r"|(?P<pooled>two cohorts together)"
    r"|(?:\(--(?P<option>[a-z]+)(?: (?P<value>[^;)]+))?|(?P<autosomes>Only autosomal markers were kept) \()"
    r"(?P<counts>[^)]*)\)"
)
_OF_MARKERS = "geno", "hwe", "maf"


def repeat(paragraph, cohorts, lists):
    """The genotypes that were analysed. Each cohort is a list of its batches."""
    stories = re.split(r"The (?:first |second )?cohort was prepared in this order\.", paragraph)[1:]
    readers = [_follow(story, batches, lists) for story, batches in zip(stories, cohorts, strict=True)]
    asked = [next(reader) for reader in readers]
    while asked[0][0]:
        [(option, value)], sides = {wish for wish, _ in asked}, [data for _, data in asked]
        sides = _aligned(*sides) if option == "align" else _apply(sides, option, value, lists)
        asked = [reader.send(data) for reader, data in zip(readers, sides, strict=True)]
    return [data for _, data in asked]


def _follow(story, batches, lists):
    """Yields each step that needs the other cohort, and at the end None, with this cohort as it is then."""
    parts, numbers, is_pooled = dict(enumerate(batches, 1)), [1], False
    told = {1}
    for found in _WORDS.finditer(story):
        option, value = "autosomes" if found["autosomes"] else found["option"], found["value"]
        is_pooled = bool(found["pooled"]) or (is_pooled and option in _OF_MARKERS)
        if found["batch"] or found["batches"]:
            told.update(numbers := _numbers(found["batch"] or found["batches"]))
        elif found["whole"]:
            parts[1], numbers = _joined([parts.pop(number) for number in sorted(told & parts.keys())]), [1]
        elif option == "align" and numbers != [1]:
            parts |= {number: _aligned(parts[1], parts[number])[1] for number in numbers}
        elif option == "align" or (option and is_pooled):
            parts[1] = yield (option, value), parts[1]
        elif option:
            parts |= {number: _apply([parts[number]], option, value, lists)[0] for number in numbers}
        if left := re.search(r"([\d,]+) (samples|markers) remained", found["counts"] or ""):
            size = sum(len(getattr(parts[number], left[2])) for number in numbers)
            assert size == int(left[1].replace(",", "")), found[0]
    assert parts.keys() <= told, "a batch is not mentioned"
    yield None, _joined([parts[number] for number in sorted(parts)])


def _numbers(text):
    spans = [[int(end) for end in span.split("-")] for span in text.split(",")]
    return [number for span in spans for number in range(span[0], span[-1] + 1)]


def _apply(sides, option, value, lists):
    if option in ("absent", "autosomes"):
        return truth.filtered(sides, {}, autosomes=option == "autosomes")
    setting = lists[option] if value is None else value if option == "chr" else float(value)
    return truth.filtered(sides, {option: setting}, autosomes=False)


def _aligned(*sides):
    shared = set.intersection(*(set(data.markers) for data in sides))
    return [data.take(columns=np.array([marker in shared for marker in data.markers])) for data in sides]


def _joined(parts):
    """Batches have no call at the first one's markers that they lack."""
    columns = {marker: at for at, marker in enumerate(parts[0].markers)}
    blocks = [np.full((len(part.samples), len(columns)), 3, parts[0].calls.dtype) for part in parts]
    for block, part in zip(blocks, parts, strict=True):
        block[:, [columns[marker] for marker in part.markers]] = part.calls
    return replace(parts[0], calls=np.vstack(blocks), samples=[iid for part in parts for iid in part.samples])
