# A class that took its seats while the encoder was down gave them up (core7/03)

**Found by** an independent test of the core, on real processes.

**How it showed.** 18 students held all the seats while no encoder ran. Just after it started they were told "Full" and left their relays. First pictures came at up to 6 s, and a latecomer could take a seat.

**Cause.** A viewer counted its wait for a key from before the encoder was back, so all were stalled at once and asked their spares. It then took a spare's "Full" for its answer, though its own relay was well.

**Fix.** The wait for a key begins when the relay stops being starved. And others' lack of room is no answer while the viewer's own relay answers, has the stream and does not send it away.
On real processes nobody is now refused, and first pictures come at 2.6 s.

**Cost.** A seated joiner whose key is very late sees "Joining", where it could see a false "Full".

**Tests.** `WaitingClass.*`.
