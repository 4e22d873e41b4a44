# The last class's caption reached the next class

**Found by** an independent test of the doors.

**How it showed.** `holdfast caption` repeated a line at a relay that had been down or stopped. A hall's next lecture had begun, and got it in its transcript and its recording.

**Cause.** A hall has one token for all its lectures, and a post named none.

**Fix.** Each answer names the last lecture that has begun, and the command names that in its posts. A relay that has a later one refuses the post. The command tries a line anew only if no relay had taken it.

**Test.** `operations.hall_doors`.

**Cost.** One more round trip for a lecture's first line. Other programs that repeat posts must name the lecture too.
