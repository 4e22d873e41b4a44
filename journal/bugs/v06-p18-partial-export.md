# A partial export exited with 0

A test of the pages and commands found it. The first fix added only a warning, which a script does not see, and missed a recorder that had been started again after the end.

**Fix.** Such an export exits with 3. A note says if no relay fed its recorder at the end, until a twin has made up for that. The export also tells from the note that files are lost or cut short.

**What it does not tell.** A lone recorder's long absence in mid-lecture, which in the archive looks like a time with no encoder.

**Tests.** `operations.recorder_away` and `TwoRecorders.OneThatWasAwayAtTheEnd…`.
