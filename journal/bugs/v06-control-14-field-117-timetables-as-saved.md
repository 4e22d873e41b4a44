# Ordinary timetable files were refused, or lost columns

**Found by** independent tests of control and of the campus's own files.

**How it showed.** A no-break space or a line break in a column's name lost `record` and `class_size`, with exit 0. A title with the words "stream" and "until", a comma in the first name, or a fraction of a second had the file refused.

**Cause.** The names' line and the separator were guessed from the raw text, and only a plain space was known as one.

**Fix.** Each line is parsed with each separator, until one names the three columns. Names are compared without case, white space and invisible letters. The command lists the columns that it passes over, so a misspelled one shows.

**Test.** `TimetableFile.FindsItsColumnsHoweverTheyAreWritten`.

**Cost.** The names must be in the first 1,000 lines, and take at most 16 KiB. With no such limits the search could take quadratic time.
