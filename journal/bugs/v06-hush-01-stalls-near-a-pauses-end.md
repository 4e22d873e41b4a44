# Stalls near the end of a recording's pause (open)

**Found by** an independent test of the fix for [late inputs](v06-doors-03-late-input.md). `tests/finds/hush` has a script for each, all by RTMP with no sound.

| find | how it showed | cause |
|---|---|---|
| 01 | After a stall of 12 s across the switch, with a screen that then stood still, 3 s of private slides were kept. | The encoder measures the span of the backlog, and not its age. |
| 02 | A stall of 22 s that began 3.3 s after the switch erased 19 s of public captions. That fix caused this. | Control guesses when the stall began, and the erasure takes captions too, which no stall delays. |
| 03 | A stall of 15 s that was over 9 s before the switch cost the first 17 s. | The encoder reports its worst delay with no date. |
| 04 | With control down for 5.5 s as the stall ended, private pictures stayed. | Control dates the stall by when it hears of it. |

**Not fixed,** and nothing was tried. We kept the fix that caused 02, since the private pictures that it removes are worse.
All four come from guessing a picture's time of capture from one figure of delay. The thing to try is for the encoder to date each picture by its source's stamps, and for the recorder to judge by that.

**Test.** `RecordingPauses.GetASequelOnlyForAStallAcrossTheirEnd` is expected to fail for 02. The others have only their scripts.
