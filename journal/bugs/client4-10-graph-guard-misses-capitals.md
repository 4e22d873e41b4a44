# The graph guard missed a format's name in capitals

**Found by** an independent test of the inputs on real processes.

**How it showed.** `movie=...:f=LAVFI` opened, and its inner graph read a UDP port.

**Cause.** The guard compared names exactly, and FFmpeg does not.

**Fix.** The guard asks FFmpeg which format the name stands for.

**Test.** `InputSpelling.NoFilterOfAGraphUsesANetwork`.
