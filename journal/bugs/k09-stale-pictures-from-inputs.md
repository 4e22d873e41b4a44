# Stale or damaged pictures from ordinary inputs

**Found by** the work on [the input's timeline](../input-timeline.md), which left these open.

| part | cause | now | test |
|---|---|---|---|
| Over RTSP, a still picture waited for the next. | FFmpeg's parser ends a picture when the next begins, and is not told of RTP's marker. | Fixed. After 150 ms with no video, `HeldPicture` interrupts the read, which makes FFmpeg flush its parser. | `Rtsp.TheLastPictureIsShownWholeWithoutWaitingForTheNext` |
| A still input with no sound was dropped after 3 s, and its next slide was lost. | Silence was the only sign of a sender who had gone. | Fixed for connections on loopback, whose end the kernel always reports, and so for every listener. UDP says "disconnected", but keeps its port and its decoder. | `StillScreen.ShowsItsNextSlideHoweverLate` |
| The same, from another host. | FFmpeg 5.1 sets no TCP keep-alive and does not give out its socket, so a dead host looks like a still screen. | Open, as `far-still-screen`. | `FarStillScreen.IsNotHungUpOn` |
| HLS did not follow new PIDs. | The stream was chosen once. | Fixed. A stream that appears later in a playlist takes over. | `WebInput.APlaylistGoesOnWhenItsSegmentsHaveOtherPids` |
| HLS does not follow a new codec on an old PID. | Its inner demuxer never looks at a known PID's type again, and cannot be reached to restart it. | Open, as `hls-new-codec`. | `WebInput.APlaylistGoesOnWhenItsSegmentsHaveOtherCodecs` |
| One picture in 184 of silent MPEG-TS waits for the next. | A video PES states no length. One that fills its last packet is the same, byte for byte, as one whose sender has stalled. | Open, as `exact-fit-picture`. | `ExactFit.APictureThatFillsItsLastPacketIsPassedOn` |
| Any still picture in MPEG-TS over `rtp://`, or over HTTP with no sound, waits for the next. | An HTTP read cannot be interrupted without sending its request again, so `TsGate` never learns of the wait. RTP has an inner demuxer, which is not behind the gate. | Open, as `held-slide`. | `HeldSlide.*` |
| `tlpktdrop=0` could hang libsrt. | Version 1.5.1's delivery thread spins at a lost packet. | Fixed. Dropping is always on. | `Srt.CannotBeToldToWaitForEverForALostPacket` |
| SRT's default latency spoils the picture of a presenter 100 ms away with loss. | The handshake fixes the latency before a round trip is measured. | Open, as `far-presenter-needs-a-latency`. The log names the value to set. | `FarSrt.LosesNothingWithNoSetting` |

## Flushing a parser safely

A flush in the middle of a picture would damage it until the next key. RTP cuts a large unit into full packets and one shorter one, and the parser's `cur_offset` shows each packet's
size. So the flush comes only after a short packet. The test stalls for 1 s inside a picture, and that picture is still whole.

A stall of 150 ms just between two slices of one picture would still cut it. About one picture in 150 ends on a packet that is nearly full, and waits for the next.

## What would close the rest

- `exact-fit-picture`: decode the held bytes in a second decoder that has followed from the last key, and show them if they are whole. That doubles the decoding. A time limit in its place would damage pictures on every long stall.
- `held-slide`: read HTTP on a thread of its own, and unpack RTP ourselves, so that both pass through `TsGate` as TCP does, over which the test's file is shown whole. Neither was tried.
- `far-still-screen`: keep-alives on the connection, which needs a socket of our own under RTMP and RTSP, or an FFmpeg that has the option.
- `hls-new-codec`: fetch the segments ourselves, and pass them through `TsGate`.
- `far-presenter-needs-a-latency`: a default of 400 ms would do for 100 ms, and add 280 ms to every lecture, twice through a relay. Or hang up, and give that host's next call the latency that fits, which ends the lecture of a sender that does not call again. Neither was built.
