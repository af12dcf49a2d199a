# Downloads from the web page

The page could only show. A researcher who submits there wants the file there too, and that file goes into a study, so it
needs the same care as the client's: every tile checked against its hash, and the same bytes.

| option | why not |
| --- | --- |
| A coordinator assembles the file and streams it | Tables of many gigabytes would pass through the process that runs jobs. A link cannot send a token either, so it would need a second kind of credential. |
| Write the `.kin0` from the route that lists the closest pairs | That route stops at 100,000 pairs. And JSON has one `null` for both −∞ and NaN, which plink2 prints differently. |
| Show only the `kinmul fetch` command | It stays, for large files. Alone it leaves the page useless to whoever has no client. |
| **The browser reads the tiles and writes the file** | Chosen, and the only one that was built. |

It costs a second writer of each format (`web/files.js`), a second copy of the degrees' thresholds, and BLAKE3 in 60 lines, since
browsers have none and the page has no build step for a library. So the tests download each kind of file in Chromium and compare it
with the Python client's, for a transposed result too, and with a sample that has no heterozygous call. Another test puts a well-formed
tile with other entries into the store. Before, the heat map would have drawn it.

The two writers did drift apart, so the service now writes the text files and the browser checks them ([N346](bugs/N346-the-page-searches-only-the-closest-pairs.md)).

A file is made in memory, because only some browsers can stream to a disk. The first limit was a guess, 1 GB, and Chromium
cancelled that download without a word to the page. A table of 11,000² (484 MB) came in 6.2 s on a busy machine and was right, so the limit is
500 MB. The page also reads a file's last byte before it offers the file, and says so if the browser has not kept it.
