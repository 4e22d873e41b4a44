# A live copy was called empty, served short, or called failing

An independent check of the clients' record found all three.

**How it showed.** After a restart the list said 0 s. A new copy of 3 s replaced one of 60 s. A recorder that was well again failed `status` for ten minutes.

**Cause.** The length was not read at a start. A maker that waited at an old hole counted as caught up. One counter served both the back-off and the fault.

**Fix.** The length comes from the playlist. A new copy is served only once it is as long as the old. The fault ends when a maker has been served for 5 s.

**Tests.** `LiveCopy.*`.
