# K39: a change of size, or a wrong frame, froze everyone until the next key

**Found by** reading the design.

**How it showed.** Just after a join key, the picture stood for up to 2.5 s.

**Cause.** Both took a shared key, no frame is made while one is needed, and keys are 2 s apart.

**Fix.** Neither needs that key at once.

- A picture of a new size is fitted to the old one, with black bars, until the fence is about to open. No join key is made meanwhile, so joiners cannot keep the shared key waiting, and get that one.
- After a frame that fails the pixel check, the encoder goes on from the newest spine frame as its replica decoded it, just as at a takeover. Only a second wrong frame in a row takes a key.

**Tests.** `tests/core/encoder/new_size_test.cpp`, and `NewSize.IsCodedAtTheOldOneUntilItsKey` on the real codec.
On real processes, a change from 1920x1080 to 1280x1024 just after the first key stopped the stream for 50 captures before, and for 12 now.

**Cost.** The fitted pictures are softer, and are scaled on the encoding thread. The picture still stands while the key itself is made and sent. Two wrong frames in a row still wait for the fence.
