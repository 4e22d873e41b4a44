# Stalls near the end of a recording's pause

**Found by** an independent test of the fix for [late inputs](v06-doors-03-late-input.md). `tests/finds/hush` has a script for each, all by RTMP with no sound.

| find | how it showed | cause |
|---|---|---|
| 01 | After a stall of 12 s across the switch, with a screen that then stood still, 3 s of private slides were kept. | The encoder measures the span of the backlog, and not its age. |
| 02 | A stall of 22 s that began 3.3 s after the switch erased 19 s of public captions. That fix caused this. | Control guesses when the stall began, and the erasure takes captions too, which no stall delays. |
| 03 | A stall of 15 s that was over 9 s before the switch cost the first 17 s. | The encoder reports its worst delay with no date. |
| 04 | With control down for 5.5 s as the stall ended, private pictures stayed. | Control dates the stall by when it hears of it. |

All four came from guessing a picture's time from one figure of delay.

**Fix.** [Each picture and packet says when it was made](../dating-late-inputs.md), and control no longer takes part. That also ends two leads: a recorder forgot a stall at its restart, and took a clean hang-up for one.

**Tests.** `SenderClock.Bounds…` draws 200 senders with stalls, stills, drift, freezes and new calls. `TappedLate.*` draws delays, pauses, restarts and a takeover on the real cores: nothing private is kept, public sound is whole to 0.2 s, and the picture is back with the next checkpoint. `OffTheRecord.ALateEntry…` covers blanking and twins, and `Av1Source.MarksALatePicture…` the encoder. All four scripts are right.
