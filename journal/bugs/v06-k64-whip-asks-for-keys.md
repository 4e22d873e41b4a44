# WHIP lost its first 2 s, and was asked for a key every 2 s

**Found by** the search for [a delay after a takeover](../delay-after-a-late-standby.md), and an independent test of the connectors.

**How it showed.** On a large screen and a low bit rate, keys filled the call. The picture moved once in 2 s, and trailed its sound. And nothing before a call's second key was shown or recorded.

**Cause.** `keyFrameInterval` is a constant in the source of MediaMTX, and its reader could come only after the first key.

**Fix.** The ingest host ends the call itself, as it does [RTMP](../rtmp-door.md): ICE as a lite agent, DTLS by OpenSSL, SRTP by libsrtp, and its own resends, reports and rewrapping as MPEG-TS. Debian 12 has no libdatachannel, and a patched MediaMTX would have added Go to the build.
It asks for a key after a packet is given up, after a silence, and when an encoder joins or has lost something of its copy.

**Tests.** `test_a_browser_that_loses_nothing_is_asked_for_no_keys` and `test_a_browser_presents_by_whip` in `operations.halls`, `operations.ways_in`, whose browser shows its first slide only for 50 pictures, `ingest.AWhip*`, and the fuzzer `gateway`.
The first version missed a key that came in fragments, and so went on asking. Only the unit test of H.265 showed that, since the test page's keys fit one packet.

**An independent test found three more.**

| how it showed | fix | test |
|---|---|---|
| A host that has its own name at 127.0.1.1, as Debian does, told callers to send there. | It then gives the address by which it reaches the caller, and the name itself. An offer that no packet follows is logged. | `test_a_caller_by_whip_is_not_told_to_send_to_loopback` in `operations.own_name` |
| A slide whose packets were all lost was never shown, since a still screen leaves no gap. | A still call is asked for its next packets each second, and for a key if its reports count some that never came. | `AWhipCall.IsAskedForWhatMayBeLost*` |
| After a time with no microphone the sound was that far ahead, as with MediaMTX. | The sound is moved to where the sender's next report puts it, which can take 7 s. | `AWhipCallsSound.*` |

A handshake that does not finish is logged after 10 s, and its checks go unanswered from then on. FFmpeg's [needs no last flight](v06-whip-02-last-flight.md).

**Tried with** Chromium and FFmpeg's WHIP muxer, and not with OBS or Firefox. With 3% of its packets dropped, Chromium was asked for 94 resends and 3 keys in 19 s, and the students' longest gap was 72 ms.

**Cost.** About 1,200 lines and the library libsrtp2, in place of MediaMTX. The key must be a bearer token or `?key=`. MediaMTX also took it as the password of HTTP Basic, and had a page of its own, which the manual never named. A caller whose address changes can go on, but one that restarts ICE must call anew.
