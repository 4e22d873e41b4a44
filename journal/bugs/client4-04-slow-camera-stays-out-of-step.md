# Slides at one or two pictures a second stayed behind their sound

**Found by** an independent test of the inputs on real processes.

**How it showed.** An RTSP source's video left 1.6 s after its sound, and each slide came that much late for good.

**Cause.** At that rate every picture counted as the end of a still screen, and as held by the demuxer, so none could raise the delay. Over RTSP each also lost its timestamp, as the first of a fresh parser.

**Fix.** A picture that comes at its sender's mean rate, of 0.67 to 6.7 a second, counts in full. The lost timestamp is read from the parser's record of its packets.

**Test.** `LateSlides.AreWaitedForByTheirSound`, over TCP. RTSP was checked only on real processes.

**What failed.** Excusing only a pause that is longer than the last left the other two causes. Demanding that all periods be alike failed at RTCP's first correction. With no floor on the period,
the last picture before a still screen counted too, and cost 0.2 s of sound.

**Cost.** Such a source has about 0.2 s more delay, which is how long its pictures are held.
