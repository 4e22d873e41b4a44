# The time shift comes late, and has its own costs

**Open.** The project's own records had it, and a reading of the tests found that their first drafts had been loosened.

**The tests** have their drafts' limits again. 28 frames a second and an age of 5 s on a thin link hold. No hole on a long link, and a skew's p99 of 200 ms on a thin one, are expected failures with ceilings.

**Cause.** For its first seconds a long or thin link cannot be told from a near one with a queue or a dip, whose viewer must stay live. So the sound begins live, and must pause once. Starting it only when the link is known would pass the test, and give the student up to 3 s of silence for a hole of 0.3 s. [Deciding sooner](../time-shift.md#who-is-shifted) shifted covered viewers.

**Tried.** A threshold of 320 ms in place of 270, in `sim` with ten viewers and one seed. It only trades the smoothness for the delay, so it was not kept.

| 300 ms away | lowest frames a second | age, p50 | skew, p99 | holes a minute |
|---|---|---|---|---|
| shifted | 30.0 | 1.42 s | 56 ms | 0.22 |
| live | 25.8 | 0.87 s | 457 ms | 0 |

A link that is too thin for the spine needs [a lighter stream](../time-shift.md#what-remains), which was not tried.

**Sound and picture 3.2 s apart** was seen once with live AV1. Joiners on a clean link reach 2.7 s in `sim`, so that is the likely cause: a joiner's first picture is a key that may be as old, and its sound is live. Hiding that picture would delay the join, and muting would lose speech. `Sound.IsInStepWithAJoinersFirstPicture` shows it.
