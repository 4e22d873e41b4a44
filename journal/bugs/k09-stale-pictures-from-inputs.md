# Stale or damaged pictures from ordinary inputs

**Found by** the work on [the input's timeline](../input-timeline.md), which left these open.

| part | cause | now | test |
|---|---|---|---|
| Over RTSP, a still picture waited for the next. | FFmpeg's parser ends a picture when the next begins, and is not told of RTP's marker. | Fixed. After 150 ms with no video, `HeldPicture` interrupts the read, which makes FFmpeg flush its parser. | `Rtsp.TheLastPictureIsShownWholeWithoutWaitingForTheNext` |
| A still input with no sound was dropped after 3 s, and its next slide was lost. | Silence was the only sign of a sender who had gone. | Fixed for connections on loopback, whose end the kernel always reports, and so for every listener. UDP says "disconnected", but keeps its port and its decoder. | `StillScreen.ShowsItsNextSlideHoweverLate` |
| The same, from another host. | FFmpeg 5.1 sets no TCP keep-alive and does not give out its socket, so a dead host looks like a still screen. | Fixed for all that runs on TCP. `OpenedSockets` finds the socket, and turns keep-alives on. A RIST sender reports several times a second, and the kernel tells when that socket was last read. | `FarStillScreen.*`, `StillScreenOverRist.*` |
| HLS did not follow new PIDs. | The stream was chosen once. | Fixed. A stream that appears later in a playlist takes over. | `WebInput.APlaylistGoesOnWhenItsSegmentsHaveOtherPids` |
| HLS does not follow a new codec on an old PID. | Its inner demuxer never looks at a known PID's type again, and cannot be reached to restart it. | Fixed for a list that has a discontinuity, also as a variant with its own sound, which is then opened alone: `SegmentWatch` halts it before such a segment, and it is opened again there. The rest is open, as `hls-new-codec`. | `WebInput.*OtherCodecs`, `WebInput.*ChangeBack` |
| One picture in 184 of silent MPEG-TS waits for the next. | A video PES states no length. One that fills its last packet is the same, byte for byte, as one whose sender has stalled. | Fixed. It is decoded on trial. | `ExactFit.*` |
| Any still picture in MPEG-TS over `rtp://`, or over HTTP with no sound, waits for the next. | An HTTP read cannot be interrupted without sending its request again, so `TsGate` never learns of the wait. RTP has an inner demuxer, which is not behind the gate. | Fixed. HTTP with no stated length is read on a thread of its own, and `RtpFeed` unpacks RTP, so both pass the gate as TCP does. | `HeldSlide.*`, `RtpFeed.*` |
| `tlpktdrop=0` could hang libsrt. | Version 1.5.1's delivery thread spins at a lost packet. | Fixed. Dropping is always on. | `Srt.CannotBeToldToWaitForEverForALostPacket` |
| SRT's default latency spoils the picture of a presenter 100 ms away with loss. | The handshake fixes the latency before a round trip is measured. | Fixed. The latency is five round trips. | `FarSrt.*` |

## Flushing a parser safely

A flush in the middle of a picture would damage it until the next key. RTP cuts a large unit into full packets and one shorter one, and the parser's `cur_offset` shows each packet's
size. So the flush comes only after a short packet. The test stalls for 1 s inside a picture, and that picture is still whole.

A stall of 150 ms just between two slices of one picture would still cut it. About one picture in 150 ends on a packet that is nearly full, and waits for the next.

## Decoding on trial

A picture can be parsed without those that it is predicted from. So after 150 ms, `TrialPicture` gives a fresh decoder the last key and the doubtful picture, and asks whether it had to conceal anything.
HEVC's decoder never says so, and took the first packet of a picture for all of it. It is therefore run again with other bytes behind the picture, which change only one that is cut short.

These are 180 pictures of 640x360 for each row, cut at every fifth packet and before each last one.

| codec | cuts | taken for whole | whole pictures that still wait |
|---|---|---|---|
| H.264, `zerolatency` | 1,361 | 3 | 0 |
| H.264 with B-frames | 1,278 | 2 | 0 |
| H.264 with CAVLC | 1,413 | 0 | 0 |
| HEVC with B-frames | 1,286 | 3 | 4 |
| HEVC, `zerolatency` | 1,432 | 0 | 0 |
| MPEG-4 | 1,451 | 0 | 0 |
| MPEG-2 with B-frames | 1,372 | 0 | 81 |

So a stall of 150 ms inside a picture can now damage it, about once in 500. Seven of those eight cuts lacked only the last packet. The pictures that wait are in streams with B-frames, whose decoder holds a picture back in any case.
A trial of H.264 at 2560x1440 takes 47 ms of the reader's time. A second decoder that follows all along would double the decoding, and a time limit would damage the picture at every long stall.

## What keep-alives cost

A far host that dies is given up after 5 s, where it was 3. A sender with no sound whose program hangs while its host answers now stays live, as it did on loopback: it cannot be told from a still screen.

## Fitting SRT's latency

A handshake has two requests, one round trip apart, and a listener may set the latency at the second. libsrt answers the first by itself, and tells of it only in a note of its log, so that note is timed.
A later libsrt that drops the note would leave the default, and fail the test. A caller must name its latency sooner, so it first sends a request of its own, which commits the listener to nothing.

A presenter 30 ms away now has 160 ms in place of 120. A lost request counts as 250 ms more of distance, which errs on the safe side.
A default of 400 ms was rejected, since it adds 280 ms to every lecture, and so was hanging up to give the next call a better latency, since some senders do not call again.

## What would close the rest

- `hls-new-codec`: fetch the segments ourselves, and pass them through `TsGate`. FFmpeg shows us a segment only if it opens a connection for each, which costs a handshake and a slow start.
  So only a list with a discontinuity pays that. In a master playlist that lists its sound apart, both lists would have to begin again at one place, and FFmpeg does not tell which list a segment is of.

Opening a demuxer again used to leave it with no context for a while. A look at it in that time crashed the encoder, as a UDP sender with other PIDs showed, so the old one now stays until there is a new one.

**Since then,** what it says of playlists was [replaced](../inputs-without-guesses.md), as was [the timing of SRT's handshake](../srt-door.md).
