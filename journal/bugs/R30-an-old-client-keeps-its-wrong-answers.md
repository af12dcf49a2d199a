# R30: An earlier client is not refused, and keeps its wrong answers

Status: open. Found by a testing model.

**How it showed.** Against today's service, a client of 45c0c932 called two strangers duplicates, added a repeated batch twice, and left an earlier version shared.

**Cause.** Those bugs lie in the client, which reads the files. It sends no version, and its requests are those of any program that uses httpx and follows docs/http.md.

**What is left to try.** Nothing that spares those programs: refusing every caller without a version would break them all. Today's client names its version in
`User-Agent`, so a later service can refuse it. The changelog tells researchers to upgrade before they compute anything again.

**Test.** None, since it takes the old client.
