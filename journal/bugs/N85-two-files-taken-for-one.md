# N85: Two different files are taken for one

Status: fixed. Found by a testing model.

**How it showed.** `kinmul multiply geno.npy link/../geno.npy`, where `link` leads to a folder elsewhere, wrote A·Aᵀ, and `verify` agreed.

**Cause.** `os.path.abspath` removes `link/..` as text, and the kernel does not.

**Fix.** Two names are one input only if the files that they find also lie in the same real folders. That covers patterns too.

**Cost.** None.

**Test.** `test_a_path_back_out_of_a_linked_folder_is_another_file` in `tests/genotypes/test_misread_inputs.py`.
