# A class that stayed on its page got the hall's next lecture

**Found by** an independent test of the doors, and by reading, after an independent test of control and access had asked whether a link could open a recording that begins after it has expired.

**How it showed.** A link for 9 to 11 was opened again at 10:55, after its lecture. It got a pass of four hours for the awaited lecture, and so showed the class of 11:15, and its recording.

**Cause.** A pass forgot its link's end, and no server knew when a lecture had begun.

**Fix.** The plan and the recording's note have that time, and a pass has its link's end. Relays and recorders refuse it for a lecture that begins later, and a relay closes the connections that wait with it.
Only a relay that hears the leader takes a lecture for not begun, so an old disk throws nobody out.
A link with no `--from` that was made after the last lecture may still wait for its first, since a portal may give a link of minutes to a student who is early.

**Test.** `operations.hall_doors`.

**A wrong guess.** The lead was that an archive begins before the first picture. A recorder that waited 90 s for a first lecture wrote no frame.

**Cost.** Two optional fields of the plan, and two claims. A lecture that an encoder of 0.6.0 begins has no such time, and a pass of 0.6.0 has no such end.

**A bug of the fix,** found by an independent test of the recorders: one that lacked the lecture before refused such an early student's pass. The relay now leaves the link's end out of it. `TicketVerifierTest.AnEarlyStudentsPassNeedsNoWordOfTheLastLecture` shows it.
