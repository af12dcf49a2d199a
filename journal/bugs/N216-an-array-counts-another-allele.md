# N216: An array that says which allele it counts is not believed

Status: fixed. Found by a testing model.

**How it showed.** A DataArray had the coordinates `COUNTED` and `ALT` of a `.traw` file, which counts REF. Against a `.bed` of the same people, everybody had a kinship near -1.5 with their own copy. With 60% of the markers reversed, `align=True` dropped the 40% that agreed, and used the others as they were.

**Cause.** N172 took the order of alleles that most markers have for the right one, whatever the labels were called and however slight the majority.

**Fix.** `COUNTED` is believed, and a step `counted-allele` keeps that with a stored cohort. A marker that counts another allele than the file is refused, or dropped by `align=True`, which refuses if most do. With other labels, `align=True` refuses if over a quarter of the shared markers have the rarer order.

**Cost.** Such an array was read rightly if its majority happened to be right, and must now name its counted allele. Other labels, `effect_allele` among them, are still taken on trust if nearly all markers have one order. The same testing model found that `GT` is read beside a fractional `GP`. That stays, and the guide says so: plink2 does the same, and files of sequenced genotypes have `GP` too.

**Test.** `test_an_array_that_says_that_it_counts_another_allele_than_a_file_is_refused` and the next test in `tests/genotypes/test_unread_labels.py`.
