# A file that changes through a map

**The problem.** A file's time does not show every write through a memory map, so an upload could be half of one version and half of another ([N3002](bugs/N3002-a-file-changed-through-a-map-is-uploaded-as-a-mixture.md)).
On a disk, the time changes when a clean page is first written. On tmpfs, a page that has been read through the map can be written without any fault, so `m[:] = 2 - m` leaves the time as it was.

| option | for a file of 600 MB that has just been written | verdict |
| --- | --- | --- |
| sync every input first | 0.16 to 0.24 s on a disk of 3 GB/s, and seconds on an ordinary one | every `plink2 && kinmul` would wait for the disk. It does nothing on tmpfs |
| sync only if Linux refuses a read lease, which shows that a writer may have the file open | 1 to 2 ms | **chosen for disks** |
| hash every input before and after | two more readings of the file | too much for a file of 100 GB on a disk |
| hash only files in memory | 0.35 CPU-seconds a pass; 0.07 to 0.10 s at a load of 23, and 0.13 to 0.24 s at 46 | **chosen for tmpfs** |
| hash a file in memory only if a writer has it open at the start | nothing, usually | it misses a script that opens, recodes and closes the file during the upload |
| refuse a file that a writer has open | nothing | a program that fills an `np.memmap` and then uploads its path is ordinary |

**A wrong guess.** We expected reads of 512 kB into one buffer for each thread to beat `pread` of fresh 4 MB pieces. They took the same CPU time and twice as long, since each read hands over the interpreter's lock. BLAKE3's own mapped hashing was no faster, and ends in SIGBUS if the file is cut.

**What is still not seen.** A writer that puts the time back, a write that another machine has not yet sent to a network filesystem, and an array that the caller passes and changes meanwhile, which is no file to kinmul.
