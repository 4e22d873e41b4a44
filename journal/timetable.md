# The timetable, and the start of a control service

## The problem

[No rule](lecture-end.md#who-ends-it) tells the next presenter from the last. With lectures back to back, someone had to run a command between them, and a link for one lecture could not be made before its day.

## How control reaches the fleet

| option | verdict |
|---|---|
| Call each encoder's admin port. | Not built. Those ports are on loopback by default, and control would need a retry queue of its own. |
| Give the encoders the whole timetable. | Not built. Booked lectures would then open with control down, but each change must reach every encoder, and the timetable outgrows a datagram. |
| **Be one more server that holds the stream's plan.** | The exchange that spreads an end already retries, refuses older plans and confirms. Control keeps no state but the bookings. |

Twice a second control asks each encoder for its plan, and a pure function gives the next from that, the time and two rows. So a restart or an old database needs no recovery: the fleet's own plan wins wherever it is newer.

## Ids

An id must be known at booking, for links, and must order the lectures as they will happen, though they are booked in any order. A counter cannot do both. So a booked lecture's number is the second of its start, which took the number from 24 bits to 32.
Unbooked lectures count on by one from there, and cannot catch up with the clock. A removed booking keeps its row, and a new one at that time takes the next free number.

## The end is hard

Letting a lecturer run over until the source stops was weighed. It needs a shorter absence after the booked end, and still cannot tell a lecturer who runs over from the next one who is early. A hard end is what the operator wrote down, and errs toward showing nothing to the wrong class.

Holding a booked lecture open to its very end, so that no break ends it, would have undone the rule of 5 minutes: slots are often booked by the hour and left at ten to. So the hold lapses 15 minutes before the end.

## Not done

Control places no relays and starts no encoders. Its key is derived from the fleet secret, so any server can sign a plan. The schema and the `$1` parameters were written for PostgreSQL too, but have only been run on SQLite.
No power cut was tried; the tests kill the process.

## Fine points of bookings

These hold, and the manual leaves them out.

- A course's name is shortened if it has over 32 bytes, or more than ASCII letters, digits, spaces and `.-_`. `record` also takes `true` and `1`.
- `class_size` keeps no seat in which another class already sits when it is booked. A `site` that no relay has is refused, and one with no relay in service shows a fault.
- A lecture that is removed or ended before it opens has ended for its links and presenter too. Hosts are told of the next 1,000 such. Once a lecture has opened, its stream's earlier time cannot be booked.
- A later `until` is confirmed once a relay keeps it and its encoders have it, and a new `input` once both encoders have stopped. An encoder of 0.6.0 takes none.
- A change is refused only for the time or the seats that it adds. A rate is fixed as if each overlapping booking that has yet to open took the same.
- In a CSV file up to 999 lines may stand above the names. A lecture among those, or inside another row's quotes, stops the whole file. Rows are booked in the order of their starts, and of two that differ and have one stream and start, the later is refused.
- An order sets every field that it gives, but an `until` only if that is new.
- In a summary, a term, a room or a code with a section is no course code, and a number like a year needs a colon or a dash before its topic. A calendar of 100,000 lectures keeps other changes waiting for about 5 s.
