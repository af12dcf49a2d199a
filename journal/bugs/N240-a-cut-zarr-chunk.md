# N240: A cut chunk of VCF Zarr is read as other calls

Status: fixed. Found by a testing model.

**How it showed.** A chunk that Blosc had compressed, for example with LZ4, and that lacked its last bytes gave wrong calls or sample IDs without an error. So did an empty shard, and a cut shard with its index at the start.

**Cause.** Blosc takes a chunk's size from its header, and reads whatever lies in memory beyond the bytes that it was given. Zarr takes an empty shard, or an empty part of one, for chunks that were never written. Zstandard, LZ4, zlib, gzip, bzip2 and LZMA on their own refused every cut that was tried, and so did uncompressed chunks.

**Fix.** Before a chunk or shard is read, it is refused if it is empty, or shorter than its Blosc header or its shard's index says.

**Cost.** The first bytes of each Blosc chunk are read once more.

**Test.** `test_a_cut_zarr_chunk_is_refused` in `tests/genotypes/test_damaged_files.py`.
