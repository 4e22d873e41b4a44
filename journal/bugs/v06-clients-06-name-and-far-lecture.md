# A launch erased a name, and missed a far lecture

**Found by** an independent test of the clients.

**How it showed.** After a launch with no name, `student` no longer found her. An instructor with 16 lectures from a camera before one from a browser was told that none was booked.

**Cause.** Empty texts were stored over the old ones, and only 16 bookings were read.

**Fix.** An empty text changes nothing, and an instructor's launch reads all the course's coming lectures.

**Test.** `operations.launches`.
