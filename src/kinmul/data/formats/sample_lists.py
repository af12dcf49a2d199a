"""The .fam and .psam files of PLINK. A line that is wrongly taken for a sample shifts every ID after it."""

from pathlib import Path

from kinmul.data.panel import bad_file
from kinmul.data.text import read_text, split

_FAM_COLUMNS = 6  # FID, IID, father, mother, sex and a phenotype, which further phenotypes may follow
_UNKNOWN = {"NA", "NAN", "NONE", "."}
_SEXES = {"0", "1", "2", "-9", "M", "F", "U", "MALE", "FEMALE", "UNKNOWN", *_UNKNOWN}


def read_samples(path: Path) -> tuple[list[str] | None, list[str]]:
    """Family IDs and sample IDs. As in plink2, comments may come first, and then a #FID or #IID heading."""
    texts = dict(read_text(path))
    lines, heading, start = [(number, split(text)) for number, text in texts.items()], None, 0
    while not heading and start < len(lines) and (fields := lines[start][1])[0].startswith("#"):
        heading = [fields[0][1:], *fields[1:]] if fields[0] in ("#FID", "#IID") else None
        start += 1
    if not (lines := lines[start:]):
        raise bad_file(path, "lists no sample IDs" if start else "is empty")
    if heading and "IID" not in heading[:2]:
        raise bad_file(path, "lists no sample IDs: IID must be the first or second of its headings")
    least = _FAM_COLUMNS - (path.suffix == ".psam")  # without a heading, fewer could mean anything
    width = len(heading) if heading else max(least, len(lines[0][1]))
    for number, fields in lines:
        if fields[0].startswith("#"):
            raise bad_file(path, f"line {number:,} begins with #, as no sample's line may; correct it")
        # Or else two lines that had run together would pass for one.
        if len(fields) != width and not (heading and _fits_by_tabs(texts[number], heading)):
            raise bad_file(path, f"line {number:,} has {len(fields)} columns where {width} belong")
    rows = [fields for _, fields in lines]
    if _is_heading(rows[0], [] if heading else rows[1:]):
        raise bad_file(
            path,
            f"line {lines[0][0]:,} ({' '.join(rows[0])[:60]!r}) looks like headings, not like a sample; "
            "remove it, or begin it with #FID",
        )
    if heading and heading[0] == "IID":
        return None, [row[0] for row in rows]
    return [row[0] for row in rows], [row[1] for row in rows]


def _fits_by_tabs(line: str, heading: list[str]) -> bool:
    """Between tabs, a phenotype may be empty, as pandas writes it, or have spaces. An ID may not."""
    fields, ids = line.split("\t"), heading.index("IID") + 1
    return len(fields) == len(heading) and fields[:ids] == split(line)[:ids]


def _is_heading(first: list[str], others: list[list[str]]) -> bool:
    """Such as R and pandas write: it names the columns, numbers them, or alone has words for its values."""
    if [field.strip('"').upper() for field in first[:2]] == ["FID", "IID"]:
        return True
    if not others or len(first) < _FAM_COLUMNS:
        return False
    if first == [str(column) for column in range(len(first))]:
        return True
    sex, phenotype = first[4:6]
    if sex.upper() in _SEXES or is_value(sex) or is_value(phenotype):
        return False
    return all(row[4].strip('"').upper() in _SEXES for row in others) or all(
        is_value(row[5]) for row in others
    )


def is_value(text: str) -> bool:
    try:
        float(text)
    except ValueError:
        return text.upper() in _UNKNOWN
    return True
