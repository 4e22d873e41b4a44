# A stray quote swallowed rows of a timetable

**Found by** an independent test of control.

**How it showed.** Four of eight rows were neither booked nor named, and the command exited 0.

**Cause.** A quote at a cell's start ran over lines to the next quote, and text after that one was taken too.

**Fix.** Text after a closing quote is refused, as RFC 4180 has it. Two stray quotes can be sound CSV, so a row is also refused if a quoted cell begins and ends with a separator or a line break, or if it spans lines and one of its cells holds two times. Two more ways to lose something were closed: a lecture above the names, as when a sheet is sorted with them, and a column such as `record` that is named twice.

**Test.** `TimetableFile.IsRefusedIfARowOrACellWouldBeLost`.

**What failed.** The first rule looked for a line break in the cell, which trimming had already removed. The rule of two times alone missed ditto marks in different columns, as an independent test of the fix found (shelves/08).

**Why no library.** A CSV library takes the ditto marks as they are, and the search for the names needs to begin at any line. We tried none.

**Cost.** A cell such as `"Hamlet" and its sources`, which lost its quotes before, is now refused.
