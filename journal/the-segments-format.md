# The segment's format

## The problem

A tile was a task, a file, two rows and an object. On 598 workers, the related pairs of 500,000 people were 1.1 MB in 53,301 objects, and
could not be read three minutes after the job was done. A task has to cover many tiles, and its output needs a format.

Four things bound the choice. The documented manifest lists every tile's digest. A documented URL gives exactly one tile, with no `Range`
header. Stores and backups of earlier versions have an object for each tile. And a lost part of a table must come back with the same entries.

## Where the index lies

| | in the file, as a trailer | in the ledger's row (chosen) |
| --- | --- | --- |
| a manifest | reads every segment, so it needs workers or the store | one query |
| a tile | two reads, or a cache in the gateway | one read by range |
| an earlier version's tile | a second format for ever, or every object rewritten | is a segment of one tile, as it stands |
| backups, the scrub, `Store.put` | must learn a new kind of name | unchanged: an object is named by the digest of its bytes |
| the ledger | about 100 bytes a segment | 44 bytes more a tile, and 4 for an empty one |

So a segment is only its tiles' bytes, end to end, in the order of the task. The migration renames two tables and adds columns with
defaults, so it rewrites no row. The price is a second BLAKE3 pass over the stored bytes, which are a third of the entries.
The choice was made on paper, and the trailer was not built.

The index has sizes and no offsets. A maker's offsets would have to be checked for overlaps, and sizes cannot overlap. Maker and checker each
build the index themselves, and the maker's voucher covers it.

## Which tiles a segment has

A rectangle of tiles was the first idea. But one point of a 2 x 2 code has every other tile of its rectangle, a symmetric table cuts rectangles
off, and equal regions of a few stripes are no rectangles. An interval along a Hilbert curve would be compact, but the ledger would then have to know the code.
A plain list of tile numbers costs 4 bytes each and leaves the scheduler free.

A lost segment is made again with the very same tiles. One hash of the entries for each row then suffices, and two rows never overlap. The
ledger fails a repair that brings other tiles or other entries.

## Empty tiles and packs

A tile without records has no bytes and no entry in the index. A segment of only such tiles has no file, no sync and no object. Readers get a constant.

A pack is segments end to end, named by its digest, and each row says where its segment begins. Merging the rows instead would have made a pack
an ordinary segment, but then a repair would have to make tiles of different points in one task. A pack that rots is made again as a whole, or
backups would find it damaged for ever.

Only sparse answers are packed. Equal dense tiles share one file on a worker, and that file goes when the first of them is archived, which is
safe only if the object has the same name as the file. Records carry their positions, so sparse segments are never equal.

Putting segments of a few hundred bytes into the ledger itself would need no files or packs at all. It was not built: deleted rows stay in
PostgreSQL's files and log for longer than `policy.erase_within_s` allows.

## Gateways

Every URL now names a gateway, since a signed URL of S3 cannot carry a range. The gateway looks the segment up for each request, by its key. Putting
the holders into the URL would save that query, but a URL must outlast the archiving and packing of its tile.

The coordinator no longer waits for anything before it signs. A gateway that no holder answers writes that into the ledger, where the table's
archiver sees it. That one path replaced four: hurrying a reader's tiles, partial answers, relaying through Ray for a full store, and the
client's fallback to that.

A client with `timeout=20` had not returned after four minutes. By the code, its sixteen threads took turns at one lock, and each waited a whole
timeout. They now share one failure.

## Not settled by this

An attempt's own prefix, which a job needs in order to give all its room back, only changes how a key is made from `pack` or `digest`.
How a reader does without a manifest of every tile is in [reading by bundles](reading-by-bundles.md).
