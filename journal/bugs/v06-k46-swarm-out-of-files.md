# A swarm runs out of open files (open)

**Found by** [trials with thousands of viewers](k23-two-runs-that-were-never-traced.md) (K46).

**How it shows.** `holdfast swarm` ends in mid-run with "Too many open files", and exits 2. It gives no result, so no wrong one.

**Cause.** It asks for three files for each viewer. One that searches holds a connection to each of up to ten relays, and a closed one keeps its socket for 4 s. Running late was thought to be the trigger, but it is only one way to make viewers search: 150 of them, eight relays and a dead encoder show it in 4 s.

**No fix was tried.** To ask for the worst case would refuse runs of a few thousand viewers that now pass under a limit of 20,000. To fail only the dial would charge the swarm's shortage to the relays. Raise `ulimit -Hn`, or divide the viewers with `--share`.

**Test.** `operations.swarm_files` (`swarm-out-of-files`). On a starved core its viewers search too slowly to show it.
