# N18: One user's idle connections take all of a coordinator's descriptors

Status: fixed. Found by a testing model.

**How it showed.** A coordinator could open 1,000 files. One user opened 1,050 connections, sent one request on each and left them idle. The
administrator got no answer.

**Cause.** The fix of [S11](S11-half-sent-requests.md) freed a connection from every bound once it had shown a token.

**Fix.** A connection is charged to the user of its latest request (`Listener.serving`). A user gets at most 4,096, and a quarter of the descriptors.
Beyond that the user's longest idle connection is closed, and if all are busy the request gets 503. The bound is for each user, so several users
together can still take all descriptors of a coordinator that has few.

**Cost.** A coordinator that may open fewer than 8,192 files now allows a user fewer than 2,048 open requests.

**Test.** `tests/ops/test_strangers.py::test_one_users_connections_leave_descriptors_for_the_others`, with idle and with busy connections.
The files `test_damage.py` and `test_strangers.py` passed 10 runs of 10, two at a time on a busy machine, but not on two pinned cores.
