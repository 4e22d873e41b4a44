# A live playlist that ran dry for a moment lost 2 s of sound

**Found by** an independent test of the inputs on real processes.

**How it showed.** After a stall of 0.5 s the pictures played on, and the sound came back 2 s later.

**Cause.** A list that runs dry pauses for 2 s more, which is taken back if enough comes at once. The pictures followed that, but the sound slept on.

**Fix.** Sound that is due much later looks at the timeline again every 100 ms.

**Test.** `SoundOfABroadcast.DoesNotSleepOutAPauseThatIsTakenBack`.

**Cost.** None known.
