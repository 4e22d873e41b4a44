# K42: the swarm stood still near 18 s of the lecture

**Found by** repeats of the headline trial. Three on an idle machine had 197 to 541 freezes, each time with the swarm 100 to 200 ms late near 18 s.

**Cause.** The lecture's first slide flip is at 20 s of the stream, and a trial's clock starts 1 to 2 s after the encoder. There every viewer holds a large frame at once, and the swarm's heap grows by a third.
Each thread was meant to have grown its heap beforehand. But mimalloc unmaps a block of 32 MB as soon as it is empty, whatever its options, so most of the reserve was gone before the run began. It was also too small: 0.5 MB a viewer, where 0.8 are used.

The growth came in huge pages, which the kernel must clear. On a virtual machine whose host backs memory at its first touch, that is slow. A profile of one run had 180 ms of clearing pages in the 300 ms after the flip, of 322 ms in all.

| 374 viewers on 3 threads | heap at the start, MB | before the flip | after it | at 32 s |
|---|---|---|---|---|
| before | 132 | 206 | 328 | 364 |
| with a reserve of 1.3 MB a viewer, and no other change | 232 | 240 | 330 | 354 |
| now | 394 | 400 | 400 | 400, and the same at 58 s |

**Fix.** The reserve is 1 MB a viewer, and each thread keeps a chunk in every 8 MB of it, so that no block is empty.

**Wrong guesses.** The records' files and the table of descriptors. A count of page faults hid the cause at first, since one fault of a huge page counts as one.

**Test.** `WarmUp.LeavesAThreadNothingToGrowByAtASlideFlip`. Before, the thread grew by 46 MB.

**Cost.** A swarm takes its memory at its start. It was a fault of the test rig, and no student met it.

**Not shown here.** These runs had an eighth of the viewers, on a busy machine, so they show that the growth is gone and not what the full trial's freezes become. A flip is still the moment at which a trial needs the most CPU.
