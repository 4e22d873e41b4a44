# An RTSP track that was over 1 s behind stayed out of step

**Found by** an independent test of the inputs on real processes.

**How it showed.** A camera whose video left 1.5 s after its sound was streamed 1.5 s out of step.

**Cause.** At the first RTCP report FFmpeg moves the track to its true time, and `Splicer` undid that as a joint.

**Fix.** Over RTSP, a step of up to 5 s is a correction and is kept.

**Test.** `LiveSplicer.LetsRtcpMoveALateTrackToItsTrueTime`.

The tester's camera failed when it was offered TCP, and named no `server_port`. RTSP now [prefers TCP and hears only named ports](access-03-input-spelling-passes-the-guard.md), so the camera was
taught to answer 461 and to name them. The picture was then within 30 ms of the sound.
