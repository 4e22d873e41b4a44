# An RTSP camera on UDP that names no ports loses its lip sync

This is open, as `rtsp-without-ports`.

**Found by** an independent test of the fixes to the inputs. The fix of `access/03` caused it.

**How it shows.** A camera refuses TCP and names no `server_port`. A track that leaves it 0.6 s late stays that late.

**Cause.** FFmpeg's `filter_src` connects the RTCP socket to a port that the camera never named, so its reports are not heard.

**Why the flag stays.** Without it the test below passes, but any host can then send pictures to the class, which is worse. The flag covers both sockets, and is set before the camera answers.
A cure that is left to try is to set up RTSP's UDP sockets outside FFmpeg, and filter them by host alone.

**Test.** `BareRtspCamera.IsHeardOverRtcp`, which is expected to fail.
