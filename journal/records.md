# Records: a log that survives SIGKILL, at under 7 bytes an event

## The problem

The checks are judged from records, and the interesting records are the last ones of a process that was killed: what a relay sent
just before it died decides check 1. A relay writes about 100,000 events a second. `faults.json` makes 65 million, and
`open-day.json` was estimated at 900 million, to be simulated and judged in 64 GB.

## Options

Only the last row was built. The others were ruled out by arithmetic on those counts.

| option | bytes an event | 900 million | survives SIGKILL |
|---|---|---|---|
| JSON Lines, buffered | 178, as `holdfast dump` prints them | 160 GB | no: the buffer is lost |
| the `Event` struct and its time, in a mapped file | 104 | 94 GB | yes |
| the same, through zstd | small | fits | no: the open frame is lost |
| **only the fields that changed, in a mapped file** | **6.8, measured** | **6 GB** | **yes** |

Most fields repeat from one event of a kind to the next, or move by a little, so an event is a mask and a few varints. Viewer ids and
checksums are random, and would cost 8 bytes each. They recur, though: a relay has a thousand viewers, and a thousand viewers confirm the
same checksum. A direct-mapped table that writer and reader both keep turns a recurring one into 2 bytes, with no allocation and no lookup
beyond one multiplication. The event's first byte is stored last, so a kill leaves no half event.

The simulator uses the same coding in memory, so `sim` without `--records` needs no disk, and there is one reader.

The checker's facts about the world (links, faults, who left) are few and varied, and operators write some by hand. They are JSON Lines.

## Measured

On 32 vCPUs of AMD EPYC with Debian 12, while other builds kept the machine busy (load average over 50), so the times are upper bounds.

| what | figure |
|---|---|
| writing (`records_bench`, 10 million events, the clock included) | 50 to 74 ns an event, which is under 1% of a core at 100,000 a second |
| `faults.json`, seed 1 | 64.6 million events in 440 MB |
| `holdfast check` on those, with 1, 2, 8 and 32 cores | 10.5, 6.2, 2.1 and 1.7 s; 1.8 GB at the peak |
| `holdfast dump --viewer` on those | 1.9 s |

The checker reads each log once, in parallel, into 16-byte steps filed by viewer. It then judges the viewers in parallel, each with its own
steps and its relays' side by side. No global sort is needed, which also lets the simulator write one viewer ahead of another.

## Version 2, and a clock that is stepped

Version 2 only adds kinds and fields. The mask of changed fields is a varint, so three more fields cost nothing while they stay the same, and one reader serves both
versions. The term went into the high half of the frame's number rather than a field of its own, as it does in the cores.

Stepping a host's wall clock during a run gave 56,918 false violations, because every stamp was the wall clock's.

| option | verdict |
|---|---|
| look for times that run backward, and refuse the run | misses every forward step, which looks like a pause |
| stamp by the steady clock alone | logs of different hosts cannot be compared |
| read the wall clock once in each process, and carry it on by the steady clock | right until a server restarts after the step |
| **the same, and each log says its host and its offset, so that the reader can put one host's logs on one clock** | built |

The reader cannot know whether a step spoiled a right clock or mended a wrong one. It keeps the earlier clock, and the report says so. The step is tested through a
fake clock; no real clock was stepped.

## What it does not do

A mapped file is safe from the death of its process, not of its host: nothing is synced. A log that ends early makes the checks fail rather
than pass, because the other side of each exchange is still on record.
