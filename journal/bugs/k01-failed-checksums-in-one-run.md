# K1: one real run failed check 2 for 3,840 frames

**Found by** `bench/standby/source_paths.py --way relay`, once, on the cores of 0.3.0. It had a gap of 6.9 s, and no records were kept. **It was not reproduced, and nothing was changed.**

We built the commit of that run, 8f1e399, and ran the script 19 times on four busy cores, with the standby in each state that could give such a gap.

| the standby | runs | longest gap | violations of check 2 |
|---|---|---|---|
| well | 1 | 0.13 s | 0 |
| never started, or with no source | 2 | 6.7 to 6.9 s | 0 |
| stopped and continued at random | 2 | 1.7 to 4.1 s | 0 |
| paused across the leader's death, for 2 to 18 s | 11 | 2.0 to 6.7 s | 0 |
| well, but writing no records | 1 | 18 s | 13,090 |
| absent, with another fleet's encoder on its port | 2 | 18 s, or the whole run | 13,043 and 20,610 |

Only an encoder outside the records failed check 2. The checker then counts two violations for each frame that a viewer shows, and takes those frames for a gap, although every picture is right.
So 3,840 would be 5.3 s of such frames for each of the 12 viewers. With the 1.6 s that an encoder waits before it leads with no picture, that makes 6.9 s.
The script allowed for it: it chose UDP ports by trying TCP, set no fleet secret, and ran beside other fleets. But in our runs the stranger kept the viewers to the end, so this is a fit and no proof.

A killed encoder's lost records would fit the same sum. They are written to a mapped file, and no run lost any.

**Tried again on a11951b, and not shown.** We ran the same script 8 times on three cores, which a build or the fault search kept busy. Each run had a longest gap of 96 to 101 ms, no key, and no violation of check 2.
There is no test of it, since nothing is known that makes it fail.
