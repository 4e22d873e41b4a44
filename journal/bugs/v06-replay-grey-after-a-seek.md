# Firefox showed a grey picture after a seek across a change of size

`browser.recording` found it, in a run of all real-process tests.

**How it showed.** The lecture grows from 320 to 480 pixels at 10 s. After a pause, a seek to 12 s and at once another to 2 s, the picture on the screen was flat grey and stayed so. The video element still gave a width of 480, and no error.

**Cause.** H.264's parameter sets, which state the size, were only in the copy's headers, one for each size. Firefox sometimes kept the later size for the earlier segment. Why it misses the change was not traced.

**Fix.** Each key frame carries the parameter sets too.

**Tests.** `Replay.ASegmentShowsItsPicturesUnderTheHeaderOfAnotherSize` fails without the fix. Those seeks were also repeated in Firefox 153, in runs that ended after 40 rounds or 3 grey pictures:

| build | runs | rounds | grey |
|---|---|---|---|
| 0.6.0 | 3 | 47 | 9 |
| before the fix | 5 | 69 | 15 |
| with the fix | 4 | 160 | 0 |

**A wrong guess.** It was taken for a regression, since the test had passed on 0.6.0.

**Cost.** Some tens of bytes for each key, in copies and exports.

**Copies of 0.6.0** that change their size are made again when a recorder next reads them, which `Upkeep.ACopyOfRelease060…` tests. One whose archive is damaged stays, since it may be all that is left.

The same runs showed [another bug](v06-replay-home-hangs.md).
