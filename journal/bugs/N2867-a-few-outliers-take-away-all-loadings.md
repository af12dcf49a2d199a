# N2867: A few samples of low coverage take away nearly all loadings

Status: fixed. Found by a testing model.

**How it showed.** Nine pseudo-haploid samples with 30% of their calls trained among 600. Hardly a marker kept its loading, and projected samples were noise. No release had this.

**Cause.** [N2857's fix](N2857-project-misplaces-an-ancestry-of-a-small-array.md) took each outlier's component for an ancestry that lacks markers.

**Fix.** A component takes loadings away only if about ten samples or more lack the same markers. See [Arrays that differ](../arrays-that-differ.md). [A rule without that floor](../which-markers-an-ancestry-lacks.md) has replaced it.

**Test.** `test_samples_that_lack_their_own_markers_take_away_no_loading` in `tests/steps/test_arrays.py`.
