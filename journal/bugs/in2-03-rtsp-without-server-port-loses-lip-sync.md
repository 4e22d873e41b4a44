# An RTSP camera on UDP that names no ports loses its lip sync

**Found by** an independent test of the fixes to the inputs. The fix of `access/03` caused it.

**How it shows.** A camera refuses TCP and names no `server_port`. A track that leaves it 0.6 s late stays that late.

**Cause.** FFmpeg's `filter_src` connects the RTCP socket to a port that the camera never named, so its reports are not heard.

**Fix.** With no port named, FFmpeg connects the media socket to port 0, for which Linux filters by host alone, and the RTCP socket to port 1. `OpenedSockets` finds that socket among
the process's own and connects it to port 0 too. PLAY is sent only then, so the first report is heard. RTCP now has just the filter that the media had.

**Rejected.** Without the flag, any host can send pictures to the class. FFmpeg passes no list of sources to RTSP's sockets, and does not give them out.

**Test.** `BareRtspCamera.IsHeardOverRtcp`. In it another host sends pictures and a goodbye first, and is not heard.
