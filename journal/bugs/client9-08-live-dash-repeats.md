# Live DASH played the same seconds again and again

**Found by** an independent test of the inputs on real processes.

**How it showed.** With `ffmpeg -f dash` as the packager, pictures and sound were repeated, and up to 12 s out of step.

**Cause.** FFmpeg's demuxer gives segments again as the manifest grows, and the splicer took each step back for a joint.

**Fix.** A packet of live DASH that has come before, with the same bytes and timestamp, is dropped.

**Test.** `LiveDash.IsReadOnceAndToItsEnd`, which fails at a repeat.

**What stays open** is `live-dash-never-ends`, for which that test is marked. FFmpeg goes on waiting after the manifest is closed. No cure was tried.
