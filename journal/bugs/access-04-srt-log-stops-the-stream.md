# libsrt wrote to the log by itself, and an unread log stopped the presenter's stream

**Found by** independent tests of access (access/04) and of the operator's tools (operator/18).

**How it showed.** Each call with a wrong passphrase put four lines on standard error that were not JSON. With nobody reading the log, about 150 such calls filled the pipe, and the live presenter was cut off.

**Cause.** libsrt's default handler writes to `std::cerr` on the thread that receives the stream, and nothing had replaced it.

**Fix.** `route_srt_log` hands the lines to the server's own log, which never waits, as `input` events. Anyone can cause them, so they are limited to 2 a second, after a burst of 20.

**Test.** `operations.presenters`, `test_a_wrong_passphrase_is_logged_as_json`, for a relay and an encoder. On 0.4.0 a line is not JSON. The finder's 220 refused calls against an unread log were run again, and the source stayed live.

**Cost.** Lines over that rate are dropped.
