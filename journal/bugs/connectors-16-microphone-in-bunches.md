# A microphone that delivers in bunches lost most of its sound

**Found by** an independent test of the inputs.

**How it showed.** With bunches of 100 ms, the viewer got 3 s of sound in 10.

**Cause.** Each packet of a device was placed at the instant of its reading, and a bunch is read at once.

**Fix.** A device's sound is stamped by counting its samples, and placed by the same `Timeline` as a network's.

**Test.** `Timeline.AMicrophonesBunchesAreHeardWhole` and `MicrophoneTrack.PlaysALongBunchFromWhenItIsRead`.

**A second cause.** That cured PulseAudio's `module-pipe-source`, but its `module-sine-source` still gave 0.3 s in 10. It hands over 2 s in one packet, which was dated back to its first sample,
and so was too old to send. A packet is now dated back by at most 20 ms.

**Cost.** The sound is later than the picture by the length of a bunch.
