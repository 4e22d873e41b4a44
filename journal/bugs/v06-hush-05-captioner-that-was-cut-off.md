# A captioner who was cut off posted the last class's lines to the next

**Found by** an independent test of the fixes to recording's pauses.

**How it showed.** In a hall, `holdfast caption` reached no relay for 14 s, across a change of lectures. The next class read its two lines, and they were recorded there.

**Cause.** Any 409 passed for the first line of a new lecture, and a line that had waited in the input got the lecture of the moment when it was read.

**Fix.** A line has the lecture of the last moment when none was waiting. It goes to a new lecture only within 4 s of that, and is otherwise reported as left out.

**Test.** `operations.captioner`, which fails without the fix.

**Cost.** A lecture's first line is left out if no relay answers it for 4 s. A line that is written within 4 s of the next lecture's start can still reach it.
