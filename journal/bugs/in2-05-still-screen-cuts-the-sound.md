# Over RTP and RTSP, a still screen cost as much sound as it had stood

This is `in2/05` and its twin `in2/04`.

**Found by** an independent test of the fixes to the inputs. 0.4.0 lost less, since it capped every wait.

**How it showed.** A screen stood for 7 s. When it moved again, the class got about 7 s of silence under "Live".

**Cause.** The first pictures after the still bore a time from before it. In MPEG-TS over RTP they had waited in the demuxer. Over RTSP the parser had been flushed,
and its next picture had no timestamp, so it was placed after the last. The timeline took that for a link that was 7 s late, and raised the delay of both tracks.

**Fix.** After over 500 ms of sound with no picture, a picture that is older than that sound is shown at once and does not move the timeline. Nor does an RTSP picture with no timestamp,
which covers a screen with no sound.

**Rejected.** A cap on the wait, as in 0.4.0, which still lost about a second each time.

**Test.** `StillScreenOverRtp.KeepsItsSoundWhenItMovesAgain`. RTSP was checked only on real processes, where 39.5 s of 40 are heard in place of 19.

**Cost.** If a live input has under two pictures a second, and they come later than its sound, the sound is no longer held back to meet them.
**Left.** Over `rtp://` the first still can cost one pause of about 0.2 s.
