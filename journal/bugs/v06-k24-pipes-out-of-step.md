# Two encoders play a pipe or a live playlist out of step

**Found by** the work on [inputs](../inputs-without-guesses.md).

**How it showed.** A takeover repeated or skipped as much as the two inputs were apart.

**Cause.** Each encoder joins its input by itself, and only a recording has a place that the leader can tell.

**Fix.** Each hello of the leader names a packet that it has played, by its checksum. The standby finds that among its own (`LiveStep`), and moves to that place if it has it in hand. It keeps that delay once it leads, since a fall would skip as much.
A pipe that comes later cannot be moved. The new leader then sends nothing until it has come to where the old one stopped.

Segment numbers would have served only playlists, and two pipes' timestamps start apart. A still slide or a silence repeats its packets, so only one that each side has had once in 30 s counts.
At first the leader named only its newest. A standby that was 6 s behind then knew nothing for its first 6 s, so the leader now goes back through the last 30 s in turn.

**Cost.** A checksum of each packet of such an input. A takeover by a later pipe stands for the difference, where it repeated that. A hello grows by about 12 bytes.

**Tests.** `input.ATakeover.*`, and `test_one_whose_pipe_is_behind_repeats_nothing` in `operations.standby_input`.

**Open: `pipes-coded-apart`.** Two programs that each code the lecture share no packet. The standby would have to compare decoded pictures, which was not built.
