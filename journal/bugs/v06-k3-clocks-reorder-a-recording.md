# Clocks could reorder or drop a part of a recording

It was found by reading.

**How it showed.** It was not seen on real processes.

**Cause.** The reader orders epochs by dates, which came from the wall clock of whichever recorder got each entry.

**Fix.** A recording's clock never runs back, and fetched entries are moved to it by an epoch that both recorders have. Two archives that share no epoch, and two folders that are exported together, still go by their own clocks.

**Tests.** `Timekeeper.NeverRunsBackWithinARecording` and `OffTheRecord.IsNotFetchedFromATwinWhateverItsClock`. `clock_set_back` in `tests/finds/review` holds on real processes.
