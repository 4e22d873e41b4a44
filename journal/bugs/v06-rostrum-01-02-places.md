# A presenter's place went to the wrong call

**Found by** an independent test of presenting. A reading had foreseen the first.

**How it showed.** An ingest host restarted within 15 s of a change of presenters, and the one who had hung up got the class back. And after a stall or a cut of 7 s a second presenter kept the class, though a kill for as long did no harm.

**Cause.** Two memories kept places. The encoder's took every call that had left for one that a restart had broken. The ingest host's knew of no break but a restart, and could be claimed twice.

**Fix.** Only the copier keeps a program's place now (`CallPlaces`), since only it sees how a call ends. A call that ends within 2.5 s of its last bytes has hung up, unless the host has just stalled. Any other leaves its place for one call from its address, for 15 s.
A hall's relay is a copier too, so its places now outlast a restart of it and of an encoder together. It also puts its own callers in that order. They outlast [no other break](v06-porter-05-last-presenter-displaces-the-next.md).

**Cost.** A host that comes back within 15 s with an empty disk has lost its places (`forgotten-presenter`, in `operations.lost_disks`, which passes if the disk is kept). A sender with no sound that hangs up on a still screen keeps its place for those 15 s.

**Tests.** `ingest.APresentersPlace.*` and `ingest.Rivals.TheFirstKeepsItsPlaceOverARestartOnlyIfItsCopierSaysSo`.
