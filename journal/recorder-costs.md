# What a recorder costs

The aims are 0.20 cores for a lecture on both recorders, 5,000 students at 1.5 times the speed on three cores, and a refill of 500 MB/s. [The first figures](segments.md#figures) were 0.27, 2,500 and 391. [The last](#the-figures-of-080) are at the end.
The earlier runs here are on three cores of a machine of 32, at load averages of 100 to 200, with the fleet and the load on the same three. So only runs that shared one core at one time compare well.

## The coder

One archive of 92 s of `make_lecture.py --seed 1`, coded by `holdfast replay`. Each pair ran on one core at once. The encoder had been starved to 16 frames a second, of which 63% only repeat a picture.

| change | CPU, as a share | what it costs | kept |
|---|---|---|---|
| Decode no frame that repeats what is shown and what its slot holds. | 0.93 | Nothing. The copy has the same bytes. | yes |
| No deblocking in x264. | 0.93 | The same PSNR, or 0.3 dB more for text. 4% more bytes in a film and 11% in a scroll, and no more in the whole. | yes |
| One thread of x264, not two. | 0.93 | A film that fills the screen would fall behind. | no |
| Code a still picture twice a second, not four times. | 0.91 | Players may take the wait for a hole, and Safari cannot be tried here. | no |
| Once a second. | 0.86 | the same | no |

I had guessed that repeats were most of dav1d's time, and they were two fifths of it. x264 is now 57%, since it visits each of 14,400 blocks in every picture.
It can be told which are unchanged, but not through FFmpeg 5.1. Skipped pictures could be written by hand, which means numbering x264's own again.

The recorder's own loop woke every 2 ms, and half of its time was the kernel's. It now wakes every 10 ms.

| `test_record`, each pair at one time | coder's recorder | the other | both |
|---|---|---|---|
| before these three changes | 0.234 | 0.028 | 0.263 |
| with them | 0.182 | 0.020 | 0.202 |
| 0.7.0 | 0.216 | 0.208 | 0.424 |
| with them | 0.199 | 0.025 | 0.223 |

## Replay

wrk's errors had no known cause, and it needed more CPU than the server. `bench/recorder/replay_viewers.cpp` replaces it. Its students keep a buffer and count stalls, and one in twenty compares every byte with the file.
Its first version had the same errors. Under load a connection on loopback is not open at once, so a hello was never sent, and the server hung up after 10 s. I have not checked that wrk's were the same.

| students, who want 1.9 Mbit/s each | Gbit/s | the recorder's cores | stalls in 30 s | errors | `status` |
|---|---|---|---|---|---|
| 2,500, whose one process of load was short of CPU | 5.5, as they caught up | 1.6 | 237 | 0 | green |
| 5,000 | 4.2 of 9.4 | 1.5, which was all that it got | 24,075 | 0 | overload |

So 5,000 are not shown. [On an idle machine](replay.md#what-a-recorder-bears), with three cores of the recorder's own, they stalled too.

The server's time is 52% kernel, 18% OpenSSL's copy into its record and 15% AES. One lecture is played, from the page cache. A library that does not fit in memory has not been measured, and a door waits for its disk.

## Refill

One thread fetched and checked each archive, at 78 MB/s. A copy is four times as large and waits for its archive, which is just the 391 MB/s. Now three are fetched at once.
A finished copy frees its place a turn sooner, the second round no longer waits 2 s, and a folder's writes are all begun before the first is awaited. These were measured only together: 254 MB/s against 149 before, in two runs in turn of 7 GB. The second figure had been 391 on a calmer day.

About a fifth of the CPU on each side is page faults in the buffers of 8 MB. Streaming would save that, but the giver's reads would then block the thread that answers for the alerts.

## Lines

`service/recorder` and `core/tape` have 5,550, where the aim is under 4,852. I looked for what takes and segments had replaced, and found only code that still keeps a tested promise:

| part | lines, roughly | why it stays |
|---|---|---|
| entries with no seal: vouching, dated pauses, leads between clocks | 300 | A lecture that is open through the upgrade keeps its encoders of 0.7.0, and old recordings keep their pauses. |
| a copy that outlives its archive | 150 | It may be all that is left of a lecture. |
| comparing and filling by entries | 350 | A live archive is still a log. Only [sealed segments](segments.md#the-design-that-was-not-built) would replace that. |

## The figures of 0.8.0

All are of `bench/recorder/library.py` with `make_lecture.py --seed 1`, at raised priority on a machine of 32 vCPUs whose load average was 60 to 370. Other work still took a sixth to a quarter of the recorder's three cores.

### Replay

5,000 students wanted 9.83 Gbit/s. Each row has the changes of those above it, and is one run of 30 s.

| | Gbit/s | cores | stalls | a segment, and the slowest 1% | load average |
|---|---|---|---|---|---|
| before | 4.56 | 2.24 | 17,167 | 2.5 s, 23 s | 300 |
| a piece's four records leave corked, and it is read in its turn | 9.25 | 2.47 | 8,885 | 1.0 s, 11 s | 230 |
| one buffer a thread | 9.63 | 2.38 | 28 | 0.13 s, 2.5 s | 57 |
| the same again | 10.07 | 2.47 | 1,480 | 0.35 s, 4.7 s | 145 |

No byte was wrong. The loads differ, so the profile says more than the table:

| share of the samples on those cores | before | corked | one buffer |
|---|---|---|---|
| waking the receiver, which loopback does in the sender's time | 18% | 7% | 9% |
| OpenSSL's copy into its record | 15% | 12% | 2% |
| zeroing the socket's new pages | 5% | 9% | 11% |
| encryption, which is the work itself | | 12% | 17% |

The stalls were a want of CPU that fed itself. The more downloads waited, the more of their buffers had left the cache by their turn. I expected reading in its turn to cure that, and it did not: the buffer that was read into was as cold.
What is left is three fifths kernel. The stalls that remain are probably at the film's three segments, which are ten times the usual size and get only an equal share. Three cores with no neighbour were not measured again.

With nginx in front, 1,500 students had no stall once all had joined, and the recorder read 0.1% of the bytes.

### Refill

| 7.5 GB | MB/s | CPU seconds of giver and taker |
|---|---|---|
| to the disk | 350 (305 for 5.7 GB) | 15 + 28 |
| `dd conv=fsync` of 3.4 GB to that disk, before each | 316; 352 and 753 | |
| the same, just after the refill's files were deleted | 1,400 | |
| to memory | 443 | 14 + 15 |
| to memory, with eight copies at once and not three | 536 | 14 + 17 |

This virtual disk takes about 330 MB/s in blocks that it has not used lately, and a refill reaches that. But on a faster one it would stop near 440, with half of its cores idle.
Each of three copies is fetched, read again for its checksum, and synced in turn, and a free place waits for the librarian's next half second.
Eight at once were not kept: the same limit holds back coders, and the disk also takes live lectures. A limit of its own for fetches is the next step.

### Cores

0.026 + 0.231 = 0.257, and 0.285 under the heavier load. It was 0.240 on an idle machine. The coder's time is 55% x264, 18% dav1d, and 17% its own comparing and copying of pictures.
The aim needs a fifth less. [A still picture once a second](#the-coder) gives 14% and one thread 7%, and both were refused above for what they risk.

### Lines

5,672, of which this release's last cures are about 110. [The parts that would have to go](#lines) still keep their promises.
