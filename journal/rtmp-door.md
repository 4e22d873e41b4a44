# RTMP without MediaMTX

## The problem

The ingest host let MediaMTX take RTMP, and read each call back by SRT. Independent tests found [nine bugs](bugs/v06-field-125-rtmp-through-mediamtx.md) on that way, none of which the same files had by SRT.
MediaMTX throws a sender's decoding times away and guesses them again, starts a reader only at an IDR picture, and has no place for several kinds of sound.

## Options

| option | verdict |
|---|---|
| Read MediaMTX by RTSP | Not built. It needs no guess at times, but the reader still comes after the first key, and the first 2 s are still held. It would also take a client and depacketizers of our own. |
| Pass the FLV on to the encoders | Not built. Debian's FFmpeg reads no H.265 from FLV, which 0.6.0 took. And an encoder cannot join FLV in the middle, or after a lost packet. |
| An FFmpeg for each call | Not built. Its listener takes one call a port, and checks no key. |
| **Take RTMP here, and rewrap it as MPEG-TS** | About 1,000 lines, with a fuzzer. The encoders get what a call by SRT would bring, with the sender's own times. |

The program that runs the ingest host links no codecs, so the rewrapping is ours too. FLV sends the parameter sets once, so they are repeated at each key and each second.
At first they were replaced only by a picture that brought them all, and an independent test found that a sender who changed one alone was garbled. Each is now kept by its type and id (`input.AnRtmpCall.HasOnlyTheNewestOfEachParameterSetRepeated`).

MPEG-TS has no type for G.711 or PCM. SMPTE 302M would have needed a resampler in the ingest host. They go under a private type, with four bytes from which the encoder names the codec. An encoder of 0.6.0 does not know those.

## What it gave

| | through MediaMTX | now |
|---|---|---|
| the picture stands after a restart of the only ingest host (`bench/browser/restarts.mjs rtmp`, five runs) | 2.8 to 4.7 s | 554, 819, 637, 816, 616 ms |
| recorded of 24 s of picture, with a key every 250 frames | 16 s | 24 s |

It has been called by FFmpeg 5.1, by FFmpeg 9 with H.265, Opus and AC-3, and by librtmp through curl. OBS and hardware encoders have not been tried. Aggregate messages are refused, and further tracks of Enhanced RTMP are passed over.

A second independent test found three more things that MediaMTX had done for us. Units that are parted by start codes now play (`input.AnRtmpCall.MayPartItsUnitsWithStartCodes`). The silent calls of a frozen program now make room once their lecture has four (`ingest.Entrance.HangsUpOnASilentCallOnceItsLectureIsFull`). And a rule that hung up on a call with no picture for 10 s is gone, since a late picture had played.

WHIP [left MediaMTX later](bugs/v06-k64-whip-asks-for-keys.md).
