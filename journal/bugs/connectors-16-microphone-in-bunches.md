# A microphone that delivers in bunches lost most of its sound

**Found by** an independent test of the inputs.

**How it showed.** With bunches of 100 ms, the viewer got 3 s of sound in 10.

**Cause.** Each packet of a device was placed at the instant of its reading, and a bunch is read at once.

**Fix.** A device's sound is stamped by counting its samples, and placed by the same `Timeline` as a network's.

**Test.** `Timeline.AMicrophonesBunchesAreHeardWhole`. It was also run against PulseAudio's `module-pipe-source`.

**Cost.** The sound is later than the picture by the length of a bunch.
