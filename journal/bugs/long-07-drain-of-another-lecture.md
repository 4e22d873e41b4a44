# `drain` stopped a relay of another lecture

**Found by** an independent test of long use.

**How it showed.** With two files that differed only in `fleet.stream`, `drain --id 1` on the wrong host stopped the other lecture's relay 1, and exited 0.

**Cause.** The admin client compared the answer's id, but not its stream.

**Fix.** It compares the stream too, whenever a file, a variable or a flag names one. That covers `status`, `declare-dead` and `doctor`.

**Test.** `operations.commands`, `test_another_lectures_file_stops_nothing`.

**Cost.** A fleet that names its stream only by a flag must give the commands `--stream` too.
