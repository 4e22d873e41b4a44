# Three ways in which a recording outlived its time

An independent test of the operator's upkeep found them.

**How it showed.** An expired recording came back with a recorder that had been down. A deletion that all its recorders missed was never followed. One that was turned off could not be deleted.

**Cause.** An expired note's age was ignored. Only a holder stored a deletion. A deletion asked whether the lecture had ended.

**Fix.** The age is taken. Any recorder keeps a deletion for those that are down, or the command says that nothing was deleted. The deletion of a paused recording is a pause since its beginning, so it spreads as pauses do, and recording can be turned on again.

**Tests.** `TwoRecorders.*`.
