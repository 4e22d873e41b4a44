# Tests that were suspected of failing by chance

**Found by** a reading of the tests (T28, T29). None of them was changed.

**T29.** These ran on two cores that four busy loops and other work shared.

| limit | runs | worst |
|---|---|---|
| 10 ms of the WebSocket thread's CPU, in two tests | 16 | 0.24 ms |
| 3 s for a restarted relay to hang up on its presenter | 3 | 0.04 s |
| 3 s for a restarted encoder to be called | 3 | 0.9 s |

That was before an encoder [took no new call in its first 1.5 s](../../docs/pool.md).

**T28.** `browser.unknown` ran 12 times, four at once on two shared cores. Nine passed. We kept the output of one of the three failures: it failed before it counted, since a relay had taken its shortage of CPU for a full link, so a card stayed amber. That is K9, which is open.
