# N346: The web page searches only the closest pairs, and rounds ties its own way

Status: fixed. Found by a testing model.

**How it showed.** In an answer of over 5,000 pairs, a search could find no relative of a person who had some, and the legend counted only those 5,000. A `.grm.sp` from the page differed from the command's in the last digit of exact ties.

**Cause.** The page cut the list before it searched. And it had a second writer of each text format, in which JavaScript rounds a tie up where C rounds it to even.

**Fix.** The page searches and counts all pairs, and only the plot is cut. `GET /pairs` got `sample` and `degrees` for the same purpose. The page no longer prints numbers into files: `GET /text` runs the client's own writer, in a process beside the coordinator. That alone would have put the file on one coordinator's word again ([N214](N214-labels-on-one-coordinators-word.md)), so the page holds every line against the hashed tiles before it offers the file. Mending the rounding in JavaScript would have left two writers to drift apart.

**Cost.** A text download moves the tiles and the text. The page still has its own copy of the rules for degrees, for its list and that check, so a difference between the copies is an error and not another file. It also still copies `.npy`, `.grm.bin` and `.grm.id` together, which hold no printed number.

**Test.** Three in `api/test_page.py`: all pairs searched, a tie, and a file that a coordinator has changed.
