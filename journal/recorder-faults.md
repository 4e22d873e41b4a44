# What a recorder does under each fault

[The manual](../docs/recording.md#when-something-fails) has what an operator must know. This has the exact limits.

Each recorder takes the lecture from three relays at once, where it has the room of one seat. After a change of leader it also asks each other relay for the former leader's last frames. It is no member and no voter, so nobody waits for it.
If it has no picture to go on from, it gets a [checkpoint](../src/core/README.md#who-leads), which no student is sent.

| fault | what follows |
|---|---|
| A relay or the leader is lost, or the picture changes size. | The recording goes on. |
| One recorder is lost. | The other has it all, and codes on from the copy's last segment. After 5 s a campus adds a third, if it has one. When the first is back, even with an empty disk, it fetches what it lacks. |
| The only recorder loses power. | It syncs twice a second, so it keeps all but the last second. When it is back, the relays give it the captions, and all frames and sound of at least the last 2 minutes or 25 MB. For that they hold up to 64 MB of each lecture, and ask for a checkpoint every 2 minutes, while they have lost all their recorders or none has come yet. The rest of a longer absence is lost. If the lecture has ended meanwhile, it must be started within 30 s of that, or reach a relay within 10 s of hearing of it. |
| A disk is full or slow. | A campus gives each lecture the recorders with the most room, and adds another when one fails or has under a minute left. A full one says that it is failing. Up to 64 MB of each lecture wait in its memory, relays keep 2 minutes, and it fetches the rest once it has room. |
| A recorder was down for a whole lecture, or is retired. | Another fetches each recording that has only one copy. `holdfast host retire` exits with 0 only once others can play all of them, so run it until it does. It exits with 1 while that recorder is down. |
| A recorder stays away, or fetches nothing, for 10 minutes. | A third, if there is one, fetches its recordings too. They keep that copy when it is back. |
| A file is damaged or lost, or a sector cannot be read. | The recorder fetches what it lacks, and makes the copy again. If no other has that, it keeps the copy that it made before the damage, even with a bad segment, and the others fetch that copy. It stays `damaged` until each lost entry is back. It reads each archive after a start, when the folder has changed, and once a week, at up to 16 MB/s. |
| `recording.json` is lost or damaged. | It is made again at the next start. The title comes from the other recorder. |
| The program that makes the copy dies. | It goes on from its last segment. |

## Smaller rules

- Students' pages say that a lecture is recorded from when it asks, since a recorder that comes up also takes what it has missed. While control is down, the presenter's ingest host asks the recorders.
- A campus's recorder that cannot reach control asks the relays what is revoked. If it has lost its `fleet.state_dir` as well, it serves nobody until control answers.
- Only the time for which one of its recorders was running counts toward `keep_days`, so a wrong clock deletes nothing. A recorder with too few days fetches the recordings back once that is mended.
- An export of several folders leaves out what one has from a pause that another knows of. It exits with 3 if none is whole by itself.
- Until a cut copy has been mended, up to 3 s more on each side and 35 s of captions are missing.
- A recorder that is added in mid-lecture to a fleet with no control service takes the last 30 s and all the captions.
- Two such fleets whose streams have one name number their lectures alike. Each passes over the ids of the recordings that are moved to it.
- The pass that a page got for its link opens that lecture's recording while it is valid.

## Costs beside the copy

These are from one run of `bench/recorder/costs.py`, on loopback on a busy machine of 32 cores. Each recording, and the note of each that has expired in the last 30 days, takes about 2 KB of memory.

| | cores | memory | to its disk |
|---|---|---|---|
| the demo's desktop, at 1440p | 0.03 | 63 MB | 0.4 Mbit/s |
| 30 lectures of the test picture | 0.18 | 108 MB | 50 Mbit/s |

In one run of `bench/browser/replay.mjs` with a lecture at 2560x1440 and Chromium, on 8 free vCPUs of that machine, the slowest of 20 seeks took 323 ms, and of 10 returns to live 144 ms.
