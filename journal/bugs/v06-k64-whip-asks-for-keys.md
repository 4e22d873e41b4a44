# A browser that presents by WHIP is asked for a key every 2 s

**Found by** the search for [a delay after a takeover](../delay-after-a-late-standby.md). It is open.

**How it shows.** On a large screen and a low bit rate, keys fill the call. The picture moves once in 2 s, and trails its sound.

**Cause.** `keyFrameInterval` is a constant in the source of MediaMTX, in 1.17.1 and in its newest. No setting changes it.

**What to try.** Nothing was built. It takes a patched MediaMTX or a WebRTC server of our own, which asks for a key only when an encoder needs one. The presenter's page does so already.

**Test.** `test_a_browser_that_loses_nothing_is_asked_for_no_keys` in `operations.halls`, which is expected to fail.
