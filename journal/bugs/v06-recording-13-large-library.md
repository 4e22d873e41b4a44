# Repair stopped at 80,000 notes

An independent test of the recorders found it.

**How it showed.** The list was larger than a client takes.

**Cause.** It was one answer, and expired notes stayed for good. Each half second also went through all of them.

**Fix.** Lists come in pages. Frequent work covers only what has lately changed, and a slice of the rest. An expired note goes after 30 days, so ten years of 800 lectures a day leave 316,000 notes with a `keep_days` of 365.
With 300,000 expired notes on tmpfs, on a busy machine, a recorder started in 10 s, took 594 MB and 0.05 of a core at rest, its empty twin had the one recording after 13 s, and the list took 0.2 s. All 2.9 million were not tried.

**Tests.** `Upkeep.ALargeLibraryIsListedInSmallAnswers` and `Upkeep.TheNoteOfOneThatExpiredLongAgoGoesToo`.
