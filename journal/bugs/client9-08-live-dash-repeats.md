# Live DASH played the same seconds again and again

**Found by** an independent test of the inputs on real processes.

**How it showed.** With `ffmpeg -f dash` as the packager, pictures and sound were repeated, and up to 12 s out of step.

**Cause.** FFmpeg's demuxer gives segments again as the manifest grows, and the splicer took each step back for a joint.

**Fix.** A packet of live DASH that has come before, with the same bytes and timestamp, is dropped.

FFmpeg also waits on after the manifest is closed, so the last picture stood for 30 s under "Live". With nothing left to play, the encoder now fetches the manifest itself once a second, and ends if it is static and has been read to its length.

**Tests.** `LiveDash.IsReadOnceAndToItsEnd` and `DashManifest.*`.

**Cost.** A packager that never closes its manifest, such as nginx-rtmp, is given up after 30 s, like any download.

**What stays open** is [`odd-live-dash`](in10-03-live-dash-stands.md).

**Since then,** the mechanisms named here were replaced, and the known issues closed: see [Inputs without guesses](../inputs-without-guesses.md).
