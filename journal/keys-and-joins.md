# Shared keys, join keys and the far joiner

This is the design of version 0.2.0. Join keys remain, but [Choosing how a viewer recovers](recovery-choice.md) replaced the choice between the
cached key and the next, and the period [no longer follows the longest round trip](versions.md).

**Problem.** With 3,000 viewers someone is always joining. A shared key is small, but everyone fetches it, and the encoder makes nothing
else meanwhile. A join key is three times the size, goes only to joiners, and leaves them behind live.

**Options**, at commit 9b211c6, by the method in `reference-structure.md`. Either key takes 300 ms to make, as our libaom does when idle.

| keys | key bytes to members | worst gap | over 250 ms | bytes | first picture p50 / p99 |
|---|---|---|---|---|---|
| shared (`SHARED=1`) | 981 MB | 539 | 94% | 1.75 | 201 / 648 |
| **join** | 0 | 204 | 0 | 1.68 | 329 / 876 |

Join keys cost a joiner 130 to 230 ms, and spare everyone else a freeze every 2 s. Most of that freeze is the encoder's 300 ms, which the
earlier models left out.

**The far joiner.** It must replay from the key to the live edge within 4 s. Four things together close the problem:

1. The key is of the *newest* spine frame, not the common one, which is about 600 ms older. An earlier model found that this starved the
   common frame. It does so only if a joiner blocks frames older than its key. Ours holds back a report only until its own position
   has passed that frame, and is promoted once the common frame reaches its key.
2. The period follows the longest round trip, so replay gains on the live edge.
3. A relay gives the cached key only if this viewer's replay would end in 2.5 s. Otherwise it waits for the next.
4. A joiner that takes a key older than 2.2 s also asks for the next, so in a storm nobody waits for the encoder.

In `lecture.json` the slowest far joiner was within a second of live 1.4 s after its first picture.

**What failed.**

- Our worst gaps, once steady viewing was smooth, were all in a joiner's first second, when it has no frames in hand: up to 335 ms. Replayed
  frames now carry parity for a failure chance 20 times lower, and are shown at most every 165 ms, which builds up a frame in reserve.
- Pushing a key to 40 relays at once overran a 500 Mbit/s encoder link and froze *wired* viewers for 555 ms. No one link's controller sees
  that in time. Keys between servers now follow the median queue of all the children.
- Viewers on a starved radio fell 3 s behind and asked for keys, which took them 11 s to fetch. A key is now sent for lateness only if it would arrive less late than the viewer already is.
- A key that only earns membership after a failover was sent at full rate, and overflowed the viewer's own queue. It goes at 8 Mbit/s.
- A new encoder began its first key 250 ms before the limiter opened, and it takes 300. With 400 ms it goes out 2,030 ms after the start, not 2,100.

**Not tried.** Putting the Hello in the CONNECT URL would save one round trip of three. First pictures met their target without it.
