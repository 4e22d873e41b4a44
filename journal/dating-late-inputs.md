# When was a picture made?

**The problem.** A recording's pause is a span of the presenter's time, but a picture was dated by when the encoder played it. Three patches moved the pause's end by a delay that control or the recorder guessed, and [each made a new hole](bugs/v06-hush-01-stalls-near-a-pauses-end.md). None could [move its beginning](bugs/v06-vault-04-late-input-before-a-pause.md).

**The rule.** Each entry has a span in which it was made, and is kept only if no pause touches that. The tap, the blanking and the fetch from a twin ask the same function. Pauses never move, and captions keep their own dates.

## The span

`SenderClock` assumes only that a sender's stamps do not run faster than time.

- **No earlier** than its stamp and the least delay that any packet has had, less SRT's latency. So a stall shows in the first packet after it, however slowly the rest comes. That memory outlasts a new call if the stamps go on, but for a page's, which queues no sound and whose stamps stand while it sleeps.
- **No later** than the arrival of any later stamp allows. The least delay would not do here: a sender that freezes with its stamps would date private seconds before the pause.
- A picture that the encoder repeats keeps its earliest time, until sound with later stamps shows that the screen stood still. A page's sound overtakes its pictures, so the page sends a still one again every 0.7 s.

## How it travels

| option | verdict |
|---|---|
| One figure through control | Deleted. It had no date, and was lost when control was away. |
| A field in the frame's header | Relays and players of 0.6.0 would refuse every frame. |
| A table in the beacons | It must cover a relay's backlog of 4 minutes, outlive a takeover, be stored and be merged between twins. Old relays drop it. |
| The codecs' own padding | Chosen. It passes old relays, and lies in the archive with the bytes that it describes. |

Only what may be over 1 s old is marked, since a pause ends 2 s late anyway. So a timely input costs nothing. A late one costs 8 bytes a frame and 7 a packet, or 4.7 kbit/s. Opus may now use 121 bytes of a packet's 128.

## What cannot be known

In each row the encoder gets the same bytes at the same times in both cases.

| one case | the other | what is done |
|---|---|---|
| A sender with no sound sends nothing, since its slide stands. | Its link has stalled on a private slide. | That picture is kept only once something newer comes. |
| The sender's stamps have lost time. | A queue stands on its way. | It counts as a queue, and as much is lost after a pause. A limit of 30 s on that [let private seconds in](bugs/v06-curtain-freeze-or-queue.md). |
| The sender is live. | It has been late from its first packet on, as with OBS's stream delay. | It counts as live, since otherwise nothing could ever be kept. |

## Tests

Seven tests went with the guessed delay. `SenderClock.*` has the stalls, and `TappedLate.*` what a recorder keeps by given dates. `operations.late_input` joins them on real processes, with an SRT latency of 5 s across both switches.
No test in CI follows a real stall into an archive. The scripts `hush/01` to `04` and `doors/03` in `tests/finds` do.
