# N177: People who are indexed by their site too are taken for markers

Status: fixed. Found by a testing model.

**How it showed.** A DataFrame of 6 people, indexed by `eid` and `site`, gave a table of its 40 markers. Two DataArrays whose `variant_id` was all dots were paired by position, though their index named the markers. A coordinate `IID` was ignored.

**Cause.** The last level's name decided the axis, and a site can be a marker. The first coordinate of a known name was taken, whatever it held, and only in lower case.

**Fix.** Beside other levels, `site` and `sid` mean markers only if a level or the labels bear that out, and are otherwise refused. (The first fix took them for people, and a testing model showed markers by `chrom` and `site` read the wrong way round.) Names that are all dots are passed over. `IID` and `FID` count.

**Cost.** None.

**Test.** `test_people_who_are_indexed_by_their_site_too_are_no_markers` and the five tests after it, in `tests/genotypes/test_unread_labels.py`.
