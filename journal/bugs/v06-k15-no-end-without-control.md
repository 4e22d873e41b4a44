# With control down, a class whose presenter has left is not told of the end

**Found by** the work on [a lecture's end](../lecture-end.md#with-no-word-from-control). It is open, as `no-end-without-control`.

**How it shows.** Past the booked end, the class is told only that the source is disconnected, and keeps its seats until control is back.

**Cause.** A relay sees the same in two cases: control is down and the lecture is over, or control is out of its reach, has confirmed a longer lecture, and the presenter is taking a break. Any rule that ends the first ends the second, for good.

**What could help.** Control could refuse to make a lecture longer until each of its relays has heard of that. An overrunning lecture would then be cut off whenever one relay is down, which is the worse harm. It was not built.

**Test.** `Carriage.EndsALectureLongAfterItsTimeThoughThePresenterOnlyHungUp` is expected to fail.
