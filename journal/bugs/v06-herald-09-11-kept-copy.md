# The copy that outlived its archive was thrown away

**Found by** an independent test of [the fix that keeps such a copy](v06-steward-13-only-sound-copy.md) (herald/09, herald/10 and herald/11).

| how it showed | cause | fix |
|---|---|---|
| The note was lost too, and 192 of 572 pictures were left, called `ready`. | A rebuilt note knew of no copy and no damage. | It takes the last finished copy, and counts as damaged until the archive is found to have each listed entry. |
| One segment of the copy went bad, and 195 of 589 pictures were left. | Any doubt had the copy made again. | It stays while its playlist is there, and its headers and most segments begin as MP4 does. The note calls it marred, so a twin's sound one replaces it, and a twin with none fetches it. |
| A copy that was handed over was dated 1970. | Dates came only from entries. | A recorder with no entry takes the damaged twin's. |

**What failed.** At first any bytes counted as a header. A second independent test (warden/01) zeroed one: the copy was kept and played nothing, where the remains had 192 of 581 pictures.

**Not built.** To serve whichever copy plays longer: the one from the remains is as long, since its sound goes on.

**Cost.** A field in the note. A recording whose note was lost is listed as `damaged` until it has been read. A copy has one checksum, so one whose headers are damaged past their first bytes is kept too. Removing its folder has it made from the remains.

**What is open.** With no list of entries, as from release 0.6.0, only the note shows the damage. If that is lost, the copy is still made again from the remains (`SoundCopy.OutlastsItsNoteAndItsList`, which is expected to fail). To keep every such copy would call sound recordings damaged for good. A kept copy that loses `captions.vtt` stays without it, where it used to be made again with fewer pictures (`SoundCopy.GetsItsCaptionsBackFromTheRemains`, which is expected to fail). A whole archive that loses both its note and a sector of its list [is called `damaged`](v06-warden-whole-archive-called-damaged.md) for good.

**Tests.** `SoundCopy.OutlastsItsNote`, and the others of that suite.
