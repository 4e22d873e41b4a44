# Recordings kept one copy, or none

Four independent tests of the recorders and the operator's commands found it.

**How it showed.** A recorder that was down for a lecture never fetched it. `host retire` let the last copy go. A moved folder was never fetched again, and a lecture that changed recorders in a pause stayed in two parts.

**Cause.** A recorder was told only of the recordings whose notes named it, and nothing added a name after the end.

**Fix.** Recorders see each other's whole lists, and compare all that they hold. One that has the only copy names another, by a hash. It waits 10 minutes before it replaces one that is named, so that a restart does not copy a library. Control could not do this, since it keeps no table of recordings.
`host retire` waits until the recorder says that others have all that it has. Spare copies are never removed.

**Tests.** `operations.second_copies`, `TwoRecorders.*` and `Upkeep.ASecondRecorderIsNamedSoon…`.
