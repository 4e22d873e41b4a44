# Inputs without guesses

## The problem

`src/media/input` had grown from 2,813 lines to 7,161, and five known issues were left in it. All five had one cause: the code guessed at something that it was not told.
It guessed where FFmpeg's reader of HLS had got to, whether an HTTP answer was live, and whether two files were one lecture. Each fix had added a guess and a regression, as
[the files of those bugs](bugs/k09-stale-pictures-from-inputs.md) show. The marks of files had reached every beacon and the vote on keys.

## Playlists

| option | verdict |
|---|---|
| Keep FFmpeg's reader, and go on steering it | 756 lines in four classes did that, and about 200 more in the demuxer. It cannot start afresh at a discontinuity, so five kinds of list still went wrong. |
| Refuse a list at a change of codec, and name an `ffmpeg` command | Not built. The command uses the same reader, so it would stand at the same place. A refusal needs a cure that works. |
| Read the list here, and give FFmpeg one run of segments at a time | **Chosen.** A run ends at a discontinuity, a new header or a lost segment. The place in a live list is a segment's number and name, and no longer a hash of what was played. |

All five marked tests of `hls-new-codec` and `hls-odd-joint` passed on the first build that ran them, but for a check that tripped on sound with no timestamp. A live list is now never
opened again, so no bookmark is needed. The cost is one connection for each segment, where FFmpeg kept one open, and no `SAMPLE-AES`.

With the sound listed apart, the two lists take turns by their timestamps. Turns by the count of discontinuities were thought through and dropped: one list may not mark its own.

Lists from `ffmpeg` were not enough. The first run against MediaMTX showed no picture, for two reasons: it begins a list with `EXT-X-GAP` segments that do not exist, and a first segment that failed behind a good MP4 header
was asked for again for ever. Both have tests now.

**A limit.** If a live list of sound stops while the pictures go on, the class is told "disconnected" until it goes on or is closed. Nothing is lost.

## Live DASH

The plan was to refuse it and name a command. Each was tried on three broadcasts of 420 pictures from `ffmpeg -f dash`, joined after 6.5 s, once each.

| reader | with a timeline | with none | sound ends first |
|---|---|---|---|
| `ffmpeg -i` | 660 pictures: repeats | 6,119: repeats, and stops at 6 s | 300, then stands |
| `ffmpeg -re -i` | 420 | 300, then stands | 300, then stands |
| streamlink 5.2.1 | 634: repeats | 389, and never ends | 454: repeats |
| our reader, on the same packager's HLS playlist (360 pictures) | 360 | 360 | 360 |

So the refusal names the playlist first, and `ffmpeg -re` second. A pipe that runs dry is told "disconnected" after a second, as is any download now, so no picture stands under "Live".

## An answer with no length

No rule can tell a live stream that drops from a recording that ends: both give the same bytes. The operator knows, and now says `live:` or `recorded:`. Playing it once by default was
considered. It would start more inputs, but a capture box would then end its lecture at the first drop, and nobody would learn of the rule until that day. A refusal comes at setup.
An MP4 with no length is refused even if its header states a duration, since that may be only the first fragment's.

## A standby's recording

| option | verdict |
|---|---|
| Marks of files | 590 lines, in 11 files of the cores too. A short copy and the next lecture have the same bytes, so `takeover-before-the-step` stayed open. |
| Refuse recordings in a pair, and let one `ffmpeg` send to both | No code, but that reader has no spare, and its end shows as "disconnected" and never as "ended". |
| Go by the clock | **Chosen.** The leader tells how long it has played. A standby heeds that if it was said after the standby started, even if only a relay repeats it. |

That is the manual's old rule, "to play it again, stop both", with nothing added. The price is that another file is no longer noticed: a next lecture that is started beside an ended one is refused with
that advice, and one that is started in mid-lecture begins at the leader's place.

A wrong guess: that the length read so far could go too. A standby whose download stalled then stayed "in step", and played its rest after the end, 76 frames in one run. A rule about missed words made it 478.
The length is back. The leader's word that it had less left than the standby did go: a file of MPEG-TS that ends within a packet is now known to be cut short by itself. One that is cut between two packets looks whole,
so the class is told "ended" and the standby's rest follows over a second later.

## Sound that pauses

FFmpeg's muxer keeps the end of a phrase until the next begins. [The first cure](bugs/client9-06-pause-in-the-sound.md) guessed from the pictures' timestamps which bunch had been kept, and dropped it.
`LateSound` drops nothing and guesses nothing beforehand. Late sound is played at once, and the next pause brings it back in step. It becomes delay only when sound that came later has carried on from it for 100 ms with no pause.
A kept bunch is always followed by a pause, so it never does.

`PausingSender` plays 48 senders for 90 s each: bunches of 0.1 to 1 s, phrases of 0.2 to 4 s and pauses of 0.2 to 15 s. None loses a packet, or delays its picture by more than a bunch and 100 ms.
What failed: letting any packet that was under 40 ms late raise the delay as it was read. A kept bunch has packets of every lateness, so each pause added a step, and 2 of the 48 crept past the bound.

The cost: the end of a phrase is heard when the next begins, since it does not come sooner. Phrases that are shorter than a bunch lag their picture by up to a bunch.

## The last picture over RTP

FFmpeg does not tell of RTP's marker bit. The old rule took a short last fragment for it, and a browser's fragments are all of one size.

| option | verdict |
|---|---|
| Flush after a longer wait | Every slide would be seconds late. Kept only for a marker that never comes, after 3 s. |
| An RTSP client of our own, or a proxy | Not built: hundreds of lines, and a risk to every camera that works today. |
| Read the marker from FFmpeg's own buffer | **Chosen.** The buffer's field is private, but lies next to an option whose offset is public. The build refuses a version of FFmpeg past 7 until that is checked. Only 5.1 was run. |
