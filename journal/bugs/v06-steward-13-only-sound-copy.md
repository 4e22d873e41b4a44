# Retiring a damaged recorder lost pictures that it could still play

**Found by** an independent test of the operator's tools.

**How it showed.** A lone recorder lost 4 KiB of an archive, whose copy still played whole. `host retire` let it go, and its successor played 190 of 579 pictures.

**Cause.** Only archives were fetched and compared, though a copy from before the damage cannot be made again.

**Fix.** The note marks such a copy. A twin with the same remains fetches its files, checks their checksum and serves them. It is replaced only once the archive is whole again; before, one fetched entry had it coded anew from the remains.

`stands_in` is now the one test behind a retirement, the count of lone recordings and the asking of a third recorder: another has every entry of this one, and that copy. These were of the same kind, and were found by reading:

| what was loose | now |
|---|---|
| Under a live lecture, one entry in each 4 s passed for all. | The twin is asked about each entry of the stretches that differ. |
| Only an equal archive counted, so a recorder whose disk took no more could never be retired. | One that has more counts too. |
| `host retire` and `status` took a host of 0.6.0, which says nothing of a handover, to have handed over. The command also believed the last word of one that was down. | Neither counts. |
| The list believed any recorder that knew of no damage, even one that had fetched a part. | It must have as much as the damaged one had. |

**Not built.** To refuse the retirement for good would leave the lecture on one failing disk. To export from the copy needs a second exporter, so `export` exits 3.

**Tests.** `SoundCopy.*`, `TwoRecorders.ARetiredOneWaitsForEachEntry…`, `TwoRecorders.ARetiredOneThatCanFetchNothing…`, `CampusTest.RecordingsWithOneCopy…` and `retire_test.py`.

**Cost.** One field in the note, and two requests between recorders. Equal archives need neither. A twin whose own copy is longer keeps that, and then does not stand in.

## Another part hid the loss

**How it showed.** An archive counted as mended when it had its former digest or size. So a twin's other entries hid a smaller loss, the sound copy was replaced, and the list said `ready`. It was found by reading, and shown in a unit test.

**Fix.** Size is no longer evidence. An ended archive has a list of its entries beside it, whose sum must be the note's digest. It is mended when each of those is back, or when it has its former digest. The note then names that digest, by which a twin that shared the damage and the operator's list know it too.

| not built | why |
|---|---|
| Only the former digest counts. | A twin that gives back the loss with its own checkpoints would leave both `damaged` for good. |
| A digest for each stretch. | The same, since those checkpoints fall in the same stretches. |

**Cost.** A file of 8 bytes an entry, about 2 MB for an hour, and a field in the note. In doubt it now says `damaged` of what may be whole: if the list is lost too, or 0.6.0 made none, and the twin's archive is not the same as the lost one; or if a late pause blanks a damaged archive.

**Tests.** `SoundCopy.StaysThoughATwinGivesAsMuchOfAnotherPart`, and the three after it.
