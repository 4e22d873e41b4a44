# Segments, cuts and replay

## The problem

Two recorders never held the same bytes. Each coded its own copy, and one that restarted coded the lecture again from its start. A new disk was filled entry by entry at 12 MB/s, and then coded again.
A slip could be cured only by deleting the lecture, and a restored backup undid that. One thread served 48 students by default, with `status` green.

## What was built

*A segment of the copy names what it was made from. An order only ever adds to those before it.*

| step | where | how |
|---|---|---|
| seal | `media/replay/replay_copy` | Each segment of 3 s has a digest of its spine's pictures, and a checksum. A maker takes over a former copy's segments, from any recorder, until one differs from its own archive. |
| go on | `picture_chains` | Until then it decodes nothing, and keeps each slot's frames back to a checkpoint. It runs its coders in over the last segment that it took, so picture and sound have no seam. |
| code once | `core/tape/copy_choice` | A recorder fetches from one that codes, and otherwise codes. Of two that code, a hash says which stops. A copy that stands for 15 s while the archive grows is taken over. |
| refill | `file_transfer` | An empty recorder takes the archive's files as they are, and three copies at once. |
| order | `core/tape/orders`, `order_book` | Deletions, cuts and hidings merge by maximum and union. Each recorder keeps the whole fleet's, in files that are only added, on its disk and in its state folder. After a start it asks the others before it serves. |
| out of sight | `copy_folder` | The copy gets a new number and loses each file that a cut touches. The segments are then coded again from there. |
| erase | `bridge` | A later frame that was coded as a change of a cut picture gets a lossless checkpoint. Then the cut is blanked, and every other picture is as it was. |
| serve | `transport/http/file_response` | All cores, records of 16 kB, `Range` and gzip. nginx asks about each request, and keeps a file by the tag in that answer. |

### Options

| question | chosen | the others |
|---|---|---|
| Who draws the segments' borders? | The copy's maker, every 3 s. | The design [below](#the-design-that-was-not-built) had the leader do it. That changes the stream, costs a checkpoint a minute, and needs a second format beside the old one for good. |
| What is placed on two hosts? | The whole recording, by free space, as before. | By segment, a relief would need nothing from before it, but each playlist would name several hosts. |
| Does a cut shorten the player's time? | No, and the page skips it. An export leaves it out. | A repeated command, or a second cut from notes, would then take the wrong span for good. |
| In which times is a cut stored? | In captures of an epoch, found once from the copy's `clock`. | The player's time moves when a hole is filled or a take is deleted. |
| The pictures after a cut | Checkpoints, each verified by decoding. | To blank up to the next checkpoint loses up to 5 minutes. To code them again loses quality. |
| Where are orders kept? | At every recorder, twice. | The catalogue would outlast a restore of all recorders, but a hall has none, and a cut would wait for the database. |
| The cache's key | The file's tag. The pass stays in the path. | A copy's number comes again on a new disk, so a key by address could serve what was cut. |

## Figures

[Later figures](recorder-costs.md) replace these. They are single runs of `bench/recorder/library.py` on loopback, on three cores of a machine whose other 29 were overloaded. Both recorders and the load shared those three. The lecture is 92 s of `make_lecture.py --seed 1`, at 2560x1440.

| | 0.7.0 | now | aim |
|---|---|---|---|
| both recorders' cores for a lecture | 0.215 + 0.210 | 0.27 and 0.28 in two runs, of which 0.02 is the follower's | 0.20 |
| replay with TLS, 2,500 viewers at 1.5 times the speed | one thread | 4.0 Gbit/s on 0.63 cores | |
| the same for 4,000 | | all 6.6 Gbit/s, on 0.93 cores | |
| the same for 5,000, who want 8.3 Gbit/s | 2.4 Gbit/s, in the study | 6.8 on 1.25 cores, since wrk had the rest | all, on 3 cores |
| bytes that nginx serves, for 1,500 viewers of one lecture | none | 99.3% | 90% |
| refill | 12 MB/s, in the study | 391 MB/s | 500 |
| lines in the recorder and its core | 4,852 | 5,400, and 130 more have moved to `media/replay` | fewer |

wrk counted no errors with 2,500, but 1,363 with 4,000 and 775 with 5,000, and the slowest 1% waited 5 to 7 s. Its counts include the time in which all connect, and I have not found their cause. So 5,000 viewers are not shown.
The one coder took more than each of 0.7.0's two, also for a cause that I have not found.

The coder's time is 45% x264 and 38% dav1d, at under 9 pictures a second, so halving it again needs fewer or smaller pictures.

| refill, each on top of the last | MB/s |
|---|---|
| whole files, 6 GB | 222 |
| no rest between rounds, and the giver copies each byte once | 306 |
| the taker reserves its buffer; 10 GB, so the first 4 s of waiting weigh less | 391 |

The two recorders then took 1.3 of their 3 cores, and the disk wrote 660 MB/s by itself. One thread fetches the archives and reads each again. On loopback recorders use no TLS between them.

## Tests

`CopyChoice` runs 2,000 seeds of up to four recorders that crash, are cut off and stall, on a model. `Commanded` runs real folders and routes through seeded stops, cuts and restores: 300 seeds held, and CI runs 8 (`ORDERS_SEEDS`).
It has real I/O and no simulated time, and the twins' and the library's other decisions are still outside the core.

## Wrong guesses, and what failed

- I shortened a cut to the length of the copy that answered. An independent test had a recorder come back with a short one, and the rest of the span stayed for good. A cut is now made as asked, or refused.
- I expected segments to delete the twins' comparing. But a live archive still needs its holes filled, and old pauses their dates, so only the ledger went. The recorder and its core grew by about a tenth.
- A lost key in the played line: the reader passes over checkpoints while the line is whole, so going on would have decoded the whole lecture.
- A replaced copy stayed for a minute with a playlist that no longer grew, so a student near the live edge stood still when the coder died. Its playlist now goes at once.
- I took a finished copy's short last segment over when the archive had grown, and the next then held its second again.
- I bridged only the spine, and lost the inner frames just after a cut.
- The first benchmark of 5,000 viewers stalled at 3 Gbit/s. A door accepted one connection in each round, rounds of segments are long, and wrk spins while it waits.

## What remains

- If the only recorder that answers may have a hole, a cut beyond it is [refused](cuts-that-hold.md#a-cut-beyond-a-hole), and not placed rightly.
- In a split, the losing side's epoch is never played, and is not erased by a cut.
- After a cut all later segments are coded again, though most are unchanged. A follower fetches a replaced copy whole.
- A coder that is short of CPU is not relieved while its copy still grows.
- The lines. What can go is the care for 0.7.0's dated pauses, in the release after 0.8.0, and the rules for a copy that outlives its archive, if segments with their checksums took their place.

## The design that was not built

### Sealed segments

*A segment is a file whose bytes are the same on every host that has it, and never change.*

- **The leader draws the borders.** It makes a checkpoint at each take's beginning and about each minute, and no anchor reaches back across one. A lossless
  checkpoint of a slide is some hundred kB, so measure that against the archive's 3 MB a minute before fixing the period. A new mark gives each frame its segment's name:
  the take, the epoch and the checkpoint's frame id. The first frame after a border says which segment came before, and the leader marks the lecture's last. So a hole or a missing
  end is seen in the data, which replaces `lacks_end`, `fed_until_pause`, `fed_at_the_end` and the dates' part in ordering.
- **An open segment is today's log.** Both recorders write it. When it has closed, its *owner* fetches what the other has beyond its own, sorts it, and seals it under the hash of its
  bytes. The other fetches that file, and drops its log only when the hashes agree. If the owner is lost, the other seals its own. Two versions of one name may then exist. Both are
  kept until one recorder has sealed their union, which supersedes them.
- **The owner codes the copy,** from the open log as now, so that a student can go back within seconds. The copy's pieces are files with hashes too, and the other fetches them. A segment
  begins with a checkpoint, so a crash costs a minute of coding and not the lecture.
- **A manifest for each lecture** is a set of facts that only grows: segments, versions, holders and orders. Merging is union. It replaces `inventory`, `entry_list`, `ledger`,
  `merged_folders`, `second_copies` and most of `twins` and `recording`.
- **Placement is by segment.** Control still names who takes the live lecture. A sealed segment goes to the two hosts with the most room, so a relief needs nothing from before it.
  A refill streams whole files, several at once, with one sync for each. That should reach the disk's speed.
- **The core** gets the manifest and decides what to seal, fetch, code and erase. It emits those as jobs, so the simulation can then run it whole on a model of a file system.
- **Old recordings are not rewritten.** The folder's files become one segment, of no take, once its twins agree and its pauses are blanked. Until all recorders of a lecture have segments, they keep today's routes.

### Deletions and cuts

*An order is a fact with a number from the catalogue. Only a later order undoes it.*

- Orders are stored in the catalogue and in every holder's manifest, and a hall's in the manifests alone. A restored folder adds files and removes no fact, so it undoes nothing. That closes
  `backup-that-removes-nothing` and `deletion-lost-with-its-recorder`. Bringing a recording back becomes a command, which the changelog must say.
- A cut names spans of an epoch's clock, which the command finds from the player's time. A deletion is a cut of everything. A hide is a cut that erases nothing.
- **Out of sight first.** Playlists, captions and thumbnails are made from the manifest at each request. So every piece that a cut touches is gone as soon as its holder hears, which twins do in 2 s.
  A recorder that has been away serves nothing until it has heard control or a twin. The command succeeds once all holders have the order.
- **Then erased.** The owner decodes the touched segments, and writes new versions with a checkpoint of its own at the cut's end. Frames that were predicted from a cut picture need a new line up to
  the next border, which is why segments should be short. The new versions supersede the old, which are overwritten.

### Replay

A piece's address is its hash, so a cache can keep it for good. The pass moves from the path to a header or the query, and the cache asks the recorder about each request, as nginx's `auth_request` does.
That answer also says no for a piece that was cut. A lecture's pieces may be on several recorders, so the playlist names each one's host.
