# A term's attendance lacked the lectures that were removed

**Found by** a review of the manual.

**How it showed.** The manual's cure for a stuck lecture is to remove it and book it again. `attendance --stream` then lacked its first part.

**Cause.** It went by the timetable's list, which leaves those out.

**Fix.** It asks for them too.

**Test.** `operations.counted_students`.
