# N1006: A changed byte, a VCF cut between lines, a lost Zarr file of contigs and a swapped copy of an indel all pass

Status: fixed. Found by a reviewing model.

**How it showed.** W15, N89 and N244 each said that no reader can tell. That was untrue of two of them.

**Cause.** The readers left two kinds of evidence unused: bio2zarr's `region_index`, and the calls of two indels with one name and place.

**Fix.** Each kind of damage is now refused, or shown to leave the very bytes of a sound file of other genotypes. No reader can refuse one of those and read the other.

| damage | verdict |
| --- | --- |
| a changed call in `.bed`, `.pgen`, `.npy`, plain VCF or Zarr with Blosc | impossible: each format's own writer makes two sound files that differ in one byte |
| the same in Zarr with CRC32C, gzip or zstd's checksum | refused |
| a plain VCF cut between lines | impossible: it is the sound file of fewer markers. The header's contigs do not help, since a file of one chromosome lists them all |
| a lost chunk of contigs, in a folder with `region_index` | refused, also with `--allow-absent-chunks`. It was tried on a folder that bio2zarr wrote |
| the same without that index | refused if the positions are then out of order, and else impossible: Zarr stores no chunk of zeros |
| a swapped copy of an indel, in over 20 samples | refused if at least half of the file's pairs such as A/AT and AT/A have mirrored calls. Otherwise nobody may have the reference allele there, as is common in a few people |

**Test.** All the tests in `tests/genotypes/test_unseen_damage.py`.
