"""How a cohort's steps record its word of --absent, and what that word did to it."""

from collections.abc import Sequence

from kinmul.data.labels import ABSENT, Step

MEAN_ZEROS = ("ref", "merged")  # the words by which a site that is not listed is 0/0
ADDED_SITES = "absent-sites"  # the step that adds such sites to a cohort
SORTED = "sorted"  # the step that gives a first cohort of variant sites an order that its calls do not decide
# The counts of the sites that were added, and of the ./. calls that became 0/0.
FILLED_SITES, FILLED_CALLS = "absent_sites_taken_for_ref", "absent_calls_taken_for_ref"
# The counts of the cohort's markers at which a batch got missing calls, and of those that it did not list.
WITHOUT_CALLS, UNKNOWN_SITES = "markers_without_calls", "absent_sites_taken_for_missing"
# The counts of the markers that two cohorts of variant sites both lose, and that no later match would use.
NEVER_ALIGNED, UNSHARED_CHROMOSOMES = "dropped_never_aligned", "dropped_on_unshared_chromosomes"
LOST_PAR = "pseudo_autosomal_left_out"  # of the markers that --chr or --not-chr has dropped
_ONLY_SOME = "samples_without_ref_calls"  # earlier versions chose the samples that the word was for


def declared_word(steps: Sequence[Step]) -> str | None:
    """Returns the word that was last given for a cohort, if any.

    Earlier versions also recorded what they had guessed, and those steps are no declarations. They called a
    merged file's word `ref`.
    """
    for step in reversed(steps):
        if step.step == ABSENT and not step.counts.keys() & {_ONLY_SOME, FILLED_SITES}:
            return "merged" if FILLED_CALLS in step.counts else str(step.value)
    return None


def was_filled_by_guess(steps: Sequence[Step]) -> bool:
    """Whether an earlier version chose this cohort, of two, as the one that --absent ref was for."""
    filled = any(step.step == ABSENT and FILLED_SITES in step.counts for step in steps)
    return filled and declared_word(steps) is None


def has_gaps_by_guess(append: Step) -> bool:
    """Whether an earlier version gave this batch missing calls at the markers that it lacked, unasked."""
    return WITHOUT_CALLS in append.counts and not append.counts.keys() & {UNKNOWN_SITES, FILLED_SITES}
