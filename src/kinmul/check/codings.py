"""Which products a job's tiles must hold. The check works that out itself, and does not ask the plan."""

# The number that each two-bit code stands for. Codes 0 to 2 count alleles, and code 3 is a missing call.
Coding = tuple[int, int, int, int]

ALLELES: Coding = (0, 1, 2, 0)
ALLELES_LESS_ONE: Coding = (-1, 0, 1, 0)
IS_HETEROZYGOUS: Coding = (0, 1, 0, 0)
IS_CALLED: Coding = (1, 1, 1, 0)
EACH_GENOTYPE: tuple[Coding, ...] = ((1, 0, 0, 0), (0, 1, 0, 0), (0, 0, 1, 0))


def required(reducer: str, *, has_missing: bool, centred: bool = False) -> list[tuple[Coding, Coding]]:
    """The codings of A and of B in each product that this reducer takes, in its order.

    A relationship matrix first takes some sums of terms, which `terms.py` states. One that is
    `centred` takes the plain table instead, which is enough only if no call is missing.
    """
    if reducer == "grm" and centred and not has_missing:
        return [(ALLELES, ALLELES)]
    if reducer == "grm":
        return [(IS_CALLED, IS_CALLED)] if has_missing else []
    if reducer in ("table", "above"):
        return [(ALLELES, ALLELES)]
    if reducer in ("pc-relate", "pc-relate-grm"):
        return [(ALLELES_LESS_ONE, ALLELES_LESS_ONE)]
    if reducer != "kinship":
        raise ValueError(f"the check does not know which products the reducer {reducer!r} takes")
    if not has_missing:
        return [(ALLELES, ALLELES), (IS_HETEROZYGOUS, IS_HETEROZYGOUS)]
    return [
        (ALLELES_LESS_ONE, ALLELES_LESS_ONE),
        (IS_HETEROZYGOUS, IS_HETEROZYGOUS),
        (IS_CALLED, IS_CALLED),
        (IS_HETEROZYGOUS, IS_CALLED),
        (IS_CALLED, IS_HETEROZYGOUS),
    ]
