# Restarted relays reopened a lecture that they had ended

**Found by** an independent test of ends without control.

**How it showed.** With control down, the relays ended an overdue lecture. After two of three had restarted, the presenter was on the air again. `/join` never named that end.

**Cause.** [The vote](v06-k15-no-end-without-control.md) was won by each relay alone, in memory, and only by one that had the stream. So a reserve never learned of the end either, and the door went by the bulletin alone.

**Fix.** A relay that knows of the end keeps telling the others (EndNews), answers a starting relay's first question with it, and keeps it in `relay-ID.ends` until a bulletin has it. The door gets a copy of the bulletin in which that lecture has ended, so it answers as for control's end.
A restart also forgot that a relay had consented, and that relay could then confirm a later end alone. One that starts from its disk after the booked end now counts as having consented.

The news and the file name the booked end that was voted on. They do not bind a relay that knows of a later one, which may have been confirmed by a relay that joined in a split. Control settles that case, as before.

**Tests.** `EndVoteTest.TellsItsEnd*`, `DoesNotBind*`, `CountsARelayThatRestarts*`, and `operations.overtime`, which restarts all three relays and leaves one of them its file.

**Cost.** One more message, twice a second for each such lecture until control is back. 0.6.0 ignores it.

**What remains.** A relay that has lost its file, and whose first answer comes from a relay that does not know of the end either, has its door open until one that knows tells it.
