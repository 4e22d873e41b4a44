# Streams that played by SRT failed by RTMP

**Found by** independent tests of halls' encoders, of the specifications and of the clients.

**How it showed.** In nine ways:

| the hall | what happened |
|---|---|
| drops frames on a tight uplink | Students were told "disconnected" each time. |
| does so on one of two outputs | That one was hung up on as a second presenter, since its address was forgotten at the first reading. |
| sends interlaced pictures with B-frames | A slide show. |
| sends open GOPs or intra refresh | It never went live. |
| sends MP3 at 22 kHz | The same. |
| sends G.711, PCM, or AAC of the layout 2.1 | No sound. |
| has a still screen and no sound | It was hung up on after 5 s. |
| calls, or calls again after a restart | Its first GOP was lost, and a restart cost up to 4.7 s. |
| is given `rtmps_listen` alone | The ingest host did not start. |

A call with a wrong key was also reset with no line in the log.

**Cause.** MediaMTX took the call, and the ingest host read it back by SRT.

**Fix.** The ingest host [takes RTMP itself](../rtmp-door.md), and logs each refusal with its cause. For WHIP it asks MediaMTX for the caller's address, and hangs up with the cause on sound that is not Opus, or if no picture comes.

**Test.** `operations.ways_in` sends one set of streams by SRT, RTMP and RTMPS, and a browser's by WHIP. `input.EnhancedRtmp.*` compares every decoded frame with its file's, from the first. `operations.halls` has the wrong key, and RTMPS with no RTMP.

**What remains.** A call by WHIP still loses its first GOP, which is up to 2 s from a browser. An upgrade of an ingest host still drops its calls.
