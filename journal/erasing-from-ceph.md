# Erasing deleted genotypes from Ceph's disks

**Problem.** We promise that no disk holds a deleted cohort after `policy.erase_within_s`, and `api/test_erasure.py` searches the nodes' files for its bytes.
Ceph's BlueStore only marks deleted bytes as free. They stay until it happens to write there again, which on a large disk may be never.

| option | verdict |
| --- | --- |
| promise only that they leave the bucket, as for an operator's own S3 | It would have weakened a promise and its test. |
| `bdev_enable_discard` | By our reading it reaches only block devices, which need root. Not tried. |
| overwrite an object before deleting it | BlueStore writes the new bytes somewhere else. |
| FileStore, which keeps objects as files | Later versions of Ceph have dropped it. |
| a key for each cohort, which is destroyed | The best answer, since it also covers backups and any S3. It changes the client, the workers and the format. Not built. |
| empty and refill each node in turn | It copies the whole store every day, and has two copies meanwhile. |
| stop the OSD, ask `ceph-bluestore-tool free-dump` what is free, and punch holes there | Chosen. It takes about 4 s on a small store, and also gives the room back to the filesystem. |

This is the only code of ours that touches Ceph's data, and a mistake would be repeated on all three copies. So:

- The list is Ceph's own, and is made while the OSD is stopped. The running OSD can print one too, but it is out of date at once.
- If the tool has changed the file, nothing is punched. Ceph 16's does not, but one that wrote to its index on closing would have used space that it had just listed as free.
- One node erases at a time. Each announces it in its report, and only then looks whether another has.
- A test erases on every node under writes and deletions, kills one node in the middle, and then has Ceph check every object's checksum on each disk alone.

Two settings keep genotypes out of places that this would miss. Small writes do not pass through BlueStore's log. And an object of up to 64 MiB is stored in one
part, where the default is 4: the gateway frees further parts hours later, and never if it died while writing them.

**The price.** Every OSD restarts four times a day, and the store has two live copies for those seconds. While one of three nodes is away, each erasure stops all requests for as long.
We took that over leaving genotypes on the disks for the length of an outage. How long the listing takes on a disk of terabytes was not measured.
