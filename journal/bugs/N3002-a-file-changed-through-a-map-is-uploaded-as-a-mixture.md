# N3002: A file that changes through a map is uploaded as a mixture

Status: fixed. Found by a testing model.

**How it showed.** A program had filled a .npy through `np.memmap`, and recoded it in place during its upload. The upload was accepted, with 126,000 of the old rows and 174,000 of the new.

**Cause.** `Versions` compared a file's inode, size and time. A write to a mapped page that is already dirty changes none of them, and in a folder in memory no write through a map need do so.

**Fix.** A file on a disk is synced first if some program may have it open for writing. A file in memory is hashed before the first read and after the last ([the options](../a-file-that-changes-through-a-map.md)).

**Test.** `tests/genotypes/test_changing_files.py`.
