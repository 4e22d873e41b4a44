# What was off the record was recorded

Independent tests of the recorders, of the clients' record and of the pages found it. The project knew of its first 30 s.

**How it showed.** Turning recording on kept 30 s of earlier slides, and every earlier caption.

**Cause.** A new tap asks its relays for all that they have, and could not tell being turned on from coming back after a crash. A recorder that was cut off from control never learned of the pause at all.

**Fix.** The bulletin lists each lecture's pauses. A recorder dates every entry by its capture, and one function says whether a date is in a pause. The tap, the fetch from a twin and the archive on the disk all go by it. What is on the disk already is overwritten in place with a blank entry, which needs no free space and moves nothing under a reader, and the copy is withdrawn.
A frame that is coded as a change of a private picture goes too, since its bytes are the difference of the two.

| not built | why |
|---|---|
| Relays refuse recorders during a pause. | A site that is cut off has its relays with it, and a resumed feed brings the backlog anyway. |
| Compare control's dates with the recorder's clock. | A clock that is two minutes wrong would keep the private part and erase a public one. So a date is clamped to the time since control last had nothing newer. |

An independent test of the first version broke it in five ways:

| what it found | what was changed |
|---|---|
| A lecture that 0.6.0 had paused was taken to have opened unrecorded, and **its first half was erased**. | Only control's own opening of a lecture makes a pause from the beginning, and no recorder lets such a pause cover what it has. |
| A switch was lost while control did not steer. | The booking's own transaction lists it. |
| A control host with no database said that nothing was new, so the clamp shrank the pause. | It no longer tells a recorder so. |
| The last words of a pause were still in SRT's buffer. | A pause ends 2 s later. |
| What 0.6.0 had taken after a pause was dated by its arrival. | Such entries are dated again by their epoch. |

Up to a second is lost before a pause and 3 s after it, and the picture begins with a checkpoint. A recorder that both missed the switch and has a wrong clock [misplaced the pause](v06-tally-05-06-recorders-clock.md).

**Tests.** `operations.off_the_record`, `OffTheRecord.*`, `Timekeeper.*`, `RecordingPauses.*` and `Tapped.TakesNothingFromAPause…`.
