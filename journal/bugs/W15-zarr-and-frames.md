# W15: Zarr folders, DataFrames and `.psam` files are misread in silence

Status: fixed. Found by a reviewing model.

**How it showed.** A lost file of `variant_contig` put X on the first contig, and a lost shard read as zeros. A missing category became 0, an index of
IID and FID had them exchanged, and chromosome 23.0 was an autosome. `call_genotype_mask` was ignored, as were a `.psam` of the wrong length beside a
`.bed` named `.pgen`, and the first of two columns without a heading.

**Cause.** Contigs were exempt from the count of chunks, and overhanging shards upset that count. Each of the others was a form that its reader did
not know.

**Fix.** Chunks are counted by whole shards. Contigs may lack chunks only if the first contig's markers all come first, in order of position. Masked
calls are missing. Categories go through floats, the names of an index's levels are read, and a chromosome loses a final `.0`. A `.bed` named `.pgen`
goes through the checks of a `.bed`. A `.psam` without a heading needs the five columns of a pedigree.

**Cost.** An unsorted Zarr folder whose contigs were written without their chunks of zeros is refused, with the remedy. If a lost file of contigs
leaves a folder that is still in order, that folder is byte for byte a sound one, and no reader can tell.

**Test.** The last seven tests of `tests/genotypes/test_rare_inputs.py`.
