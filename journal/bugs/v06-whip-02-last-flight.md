# One lost datagram, and FFmpeg's call by WHIP was never shown

**Found by** an independent test of WHIP, under 4% of loss.

**Cause.** FFmpeg is the server of the handshake. It sends the last flight once, and does not answer when the ingest host repeats its own.

**Fix.** The ingest host derives the keys once it has sent its own `Finished`, as TLS's False Start does. It has checked the offered certificate and its signature by then. It repeats its flight until the last one comes, or a packet opens under those keys.

**Cost.** On such a call nothing confirms that the list of ciphers came through unchanged, and the host can send no goodbye.

**Test.** `ingest.AWhipCallsKeys.ComeThoughTheCallersLastFlightIsLost`, and the find's script with FFmpeg 9.0.2.
