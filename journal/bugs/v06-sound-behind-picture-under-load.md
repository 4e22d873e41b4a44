# Sound is over 80 ms behind the picture on an overloaded machine

**Open.** Found by `browser.sound` in a full run of the tests: 96 and 109 ms against a limit of 80. Its check of a wall clock that is set back failed on the same limit.

**Measured.** Its first two checks, one run of each build, all at once on ten cores of a machine with a load average of 80 to 100:

| Build | Loudspeaker | Earphones |
|---|---|---|
| 0.6.0 | 75 ms | 81 ms |
| 3edda528 | 65 ms | 58 ms |
| ee63252f | 88 ms | 74 ms |
| The build that failed | 106 ms | 89 ms |

In two more runs side by side, at a load average near 50, 0.6.0 failed both (63 and 91 ms; 95 and 79 ms), and the build that had failed passed both (79 and 75 ms; 74 and 51 ms).

**Likely cause.** `SoundBuffer` plans sound 50 ms behind the picture (`kBehindPicture`), to have time for a resend, which leaves 30 ms for all else. Clap by clap, the core's own times in 0.6.0 were mostly 57 ms apart, and ranged from -101 to 163 ms under load. In the build that failed they ranged from -83 to 155 ms.

**What failed.** The guess that a fix since 0.6.0 in the input's timeline or in the viewer did it: reading their changes found none that moves a file's sound. The runs are too few to rule out a small regression.

**To try.** Compare both builds on an idle machine. Lower `kBehindPicture`, and count the holes in the sound that this costs on lossy links.
