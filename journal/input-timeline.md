# The input's timeline

## The problem

Version 0.2.0 played what the `ffmpeg` command sends, and that is what its tests sent. But the command mends a stream as it
copies it: it closes joints, keeps one set of tables and fills in frames. Real senders do not. Once the tests sent MPEG-TS byte
for byte, at the pace of its own timestamps, ordinary inputs played wrongly, and the status said "Live" all the while.

| input, with a flash and a beep each second | 0.2.0 | now |
|---|---|---|
| a slide every 5 s, over SRT | each slide 5 s late; silences of 1.1 s | 0.28 to 0.46 s late, with SRT's 120 ms; longest silence 18 ms |
| the same, as a file | 3 of 7 slides within 42 s; a silence of 10 s | all 7, 30 ms late; no silence |
| five joined clips, whose sound is 0.3 s short | the sound 0.23 s earlier at each joint | within 2 ms |
| new PIDs after 7 of 27 s | 7 flashes, then frozen and silent | 27 flashes; sound within 58 ms |
| a live pipe that stalls for 2 s | 2.0 s behind to the end | 72 ms behind, 4 s after the stall |

Each figure is one run at 640x360 or less, through the sender and the probes of `tests/input`, on a shared machine with 32 vCPUs.

## The design

Four small parts stand between the bytes and the decoders. FFmpeg still does all demuxing, parsing, decoding and resampling.

| part | its one job |
|---|---|
| `TsGate` | tells FFmpeg that MPEG-TS has ended, when the screen is still or the tables change |
| `Splicer` | gives both tracks the same offset at a joint |
| `Timeline` | maps timestamps to instants by one origin, and moves it for a live input |
| `SrtListener` | takes one presenter at a time, and tells of loss |

### A still screen

FFmpeg keeps a picture twice over. A video PES states no length, so the demuxer ends it when the next begins. The H.264 parser
then waits for the next picture's first bytes. At 30 frames a second that is 67 ms. With a slide every 5 s it is up to 10 s, and the
timeline took the late picture for a slow link and delayed the sound to match, which was the silences.

| option | verdict |
|---|---|
| Inject a PES that holds an access unit delimiter | Not built. The parser would start the next picture in the injected packet, which has no timestamp. It also needs code for each codec. |
| Turn off FFmpeg's parser | Not built. It leaves the demuxer's wait, and sound needs the parser. |
| Report the end of the input, drain the demuxer, and go on | FFmpeg flushes both stages by itself, for any codec. **Chosen.** |

A false end cuts short whatever is half received, so the gate follows each PES and stops only when all are whole, after 150 ms
of waiting with no video. A picture is whole if its last packet is stuffed. One in 184 fits exactly; then three later bunches of
sound prove it. With no sound, that one picture waits for the next. A picture that was flushed does not move the timeline.

A file is never waited for, so it needs another cure. The reader had stopped at 512 packets of sound, about 11 s, while the
demuxer and the decoder's frame threads wanted several more pictures. Sound is now limited in bytes only. That also cures Matroska and MP4.

### New tables

The first plan was to switch to whichever stream the new tables list. That misses a new codec on an old PID, which is what `cat`
makes of two files, since we found no way to have FFmpeg 5.1 look at a known PID's type again. So the gate compares the tables' contents, and a change
starts a new demuxer at that byte. A decoder is kept if its codec is, because tables may change between two keys.

For the gate to see the bytes of any connection, the input is opened as usual, and if it proves to be MPEG-TS its open connection is handed
to the gate. Opening the URL twice was written first, and dropped: a server may answer only once.

### Joints

Each track used to close its own gap, so the shorter one crept ahead. Now the first track to reach a joint sets the offset, from
the end of the longer one. The other takes that offset when it brings its packets nearer to the present than its own would. So the old clip's
last packets, which the demuxer gives up after the new clip's first, stay where they were.

### Is a pipe live?

`cat talk.ts |` must lose nothing, and `ffmpeg -re ... |` must not stay behind. No option says which it is, and the pace does:
a live sender never gains on real time. For each 2 s the timeline keeps the earliest arrival, relative to its timestamp. If that
is 40 ms earlier than ever before, or the reader had to wait for room, the pipe is a recording for now. Otherwise it is treated as a network.

A network's delay rises at once to fit a late packet. It falls when successive windows have had 800 ms to spare between them: in
one window after a long stall, and in eight when a link is only sometimes 100 ms late. Every change is heard, so small ones should be rare.

## SRT from far away: a design that failed

SRT gives up on a packet after a fixed latency, 120 ms by default, which is too long on a campus and too short from 100 ms away. The
timeline already finds the delay that a link needs. So we set the latency to 20 ms, turned off the dropping of late packets
(`tlpktdrop=0`), and expected clean pictures from anywhere with no setting. Commit 70b19ea has it. It passed every test on a clean link.

With loss, 3 of 8 calls never showed a picture. A receiver of ten lines on libsrt 1.5.1 alone showed why:

| receiver, at a round trip of 100 ms and 15% loss | calls | result |
|---|---|---|
| no dropping, latency 20 ms | 3 | not one report in 5 s |
| no dropping, latency 120 ms | 3 | the same |
| dropping, latency 500 ms | 3 | 4,620 packets in 4 s, of which 3 to 7 were dropped |

Without dropping, the library's delivery thread ran at 100% of a core and the reader hardly ran at all. So SRT keeps its
defaults, and the listener reads its statistics instead: within 2 s it logs the loss, the round trip and the latency to set. The latency cannot be chosen
for the presenter, since the handshake fixes it before a round trip has been measured. A newer libsrt may make the first design work.

FFmpeg's own listener could not do this. It gives no statistics, and closes its port to others once it has a caller. Ours accepts a
second caller and lets it wait. If the first sends anything more, the second is hung up on, with a line in the log. If the first
is dead, the second takes over. That needs no timer, and a stranger without the passphrase never gets as far as the log line.

## Wrong guesses

- Three seconds without a packet meant that the sender had gone. A still screen with no sound sends none. Silence now counts
  only where there is sound, or where the protocol has no other way to tell.
- A hole of 10 s in MPEG-TS timestamps was a fault to skip. Without sound, it may be a slide.
- Left plus right is mono. A balanced microphone in a stereo socket makes that zero. The mixer inverts one side while the
  difference is 6 dB above the sum. Taking the left alone would have lost a voice that is only on the right.

## Later changes

The rules for [a pipe](bugs/connectors-01-recording-skips.md), for [a falling delay](bugs/long-08-fast-clock-cuts-the-sound.md) and for [a stall](bugs/connectors-15-sound-chopped-after-a-stall.md) have changed since.
[What is not solved](bugs/k09-stale-pictures-from-inputs.md) has a page of its own.
