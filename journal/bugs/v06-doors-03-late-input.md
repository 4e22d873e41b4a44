# A late input carried the end of a pause into the recording

**Found by** an independent test of who gets to see what.

**How it showed.** With a live playlist, 5 s of slides and sound from before `--record` were in the copy. With SRT at a latency of 4 s, over 2 s of sound were.

**Cause.** A pause was lengthened by a fixed 2 s for what is still on its way.

**The first fix.** Each encoder reports how late its input has been in the last 20 to 40 s: what it has in hand, SRT's latency, and a playlist's longest segment. An ingest host reports its calls' latency. Control notes the sum in the open pause, and recorders end the pause that much and 1 s later.
The first try noted it as the pause ended, and changed nothing: the catalogue ends a pause by itself, and hears no hosts.

**Tests.** `steering.RecordingPauses.EndWithTheDelayOfTheirInput` and `recorder.Timekeeper.EndsAPauseOnlyOnceALateInputHasBroughtAllOfIt`. Only the find's script covers the measuring.

**Cost and limits.** As much of the lecture is not recorded. Three optional fields are new, and hosts of 0.6.0 report no delay. Nobody can measure a delay inside the sender, such as OBS's stream delay, nor that of a playlist which no encoder has opened yet.

**A stall across the switch** is measured too late, and a second independent test found 0.35 s of private sound after one of 2.7 s by RTMP. A recorder now sees that for itself: if the source was away at a pause's end, and is back within 7 s, it keeps nothing for as long again (`Tapped.KeepsNothingThatAStallMayHaveBroughtLateFromAPause`).

That missed a sender with no sound, which counts as away only after 3 s or not at all, and any longer stall. By RTMP with no sound, stalls of 6 and 12 s left 39 and 30 private pictures in the copy, and now leave none. When an encoder reports a greater delay that reaches back to within 3 s of a pause's end, control lists a sequel: a pause whose `from` and `until` are both that end. Recorders join it on, and blank what they have taken of it (`steering.RecordingPauses.GetASequel*`, `recorder.Timekeeper.JoinsASequel*`). So a stall that begins just after the switch also costs a few public seconds, with their captions.

That left [four more holes](v06-hush-01-stalls-near-a-pauses-end.md).

**The fix that stands.** All of the above is deleted, with its tests and its three fields. [Each picture and packet says when it was made](../dating-late-inputs.md). An ingest host tells the encoder its call's latency in the copy's name. `TappedLate.*`, `SenderClock.*` and `operations.late_input` test it.
