# The browser makes the heat map

The page now checks hashes too: see [downloads from the web page](downloads-from-the-web-page.md).

A finished table is up to 160 GB, and no matrix bytes are to pass through a coordinator.

- **The coordinator reads chunks and sends a picture.** Breaks that rule, on the event loop that runs jobs.
- **Decoders store a thumbnail with each chunk.** The only way to see a huge table whole. But it is a second output of every
  job, which Freivalds' test does not cover, for a picture that few will look at.
- **The browser reads a window of the table by signed URLs.** Chosen: the service needs nothing new, and privacy is that of
  the API. Only this one was built.

It needs Blosc in the page, which for our one format is 60 lines (`web/blosc.js`), tested in Chromium against the chunks
that Python writes. A symmetric table of 8,000 x 8,000 (47 MB stored) was drawn 5.6 s after signing in, on a machine at
three times its cores' load. So the window is 8,192 samples each way, and can be moved.

A pixel is the largest entry under it, since a mean over 27 x 27 entries would hide a lone pair of relatives. The page does not
check hashes, because browsers have no BLAKE3, and says so. A chunk that is missing is shown as an error.

The page is plain modules with no build step and no library. Its content security policy names only the coordinator and
the store, and the test fails on a request to anybody else.
