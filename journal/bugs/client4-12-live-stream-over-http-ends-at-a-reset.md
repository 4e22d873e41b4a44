# One reset of a live stream over HTTP ended the lecture for good

**Found by** an independent test of the inputs on real processes.

**How it showed.** A capture box that serves endless MPEG-TS or FLV was never called again.

**Cause.** Anything over HTTP but a live playlist or MJPEG counted as a recording.

**Fix.** A download that states no size and no length, and has kept to real time, is opened again after an error. One that came faster is still a recording, and is not played twice.

**Test.** `WebInput.ALiveStreamThatIsResetIsOpenedAgain`.

**What is left.** An answer's last chunk ends the lecture. A reset in the first seconds [no longer does](client9-01-live-http-sender-dies-early.md).
