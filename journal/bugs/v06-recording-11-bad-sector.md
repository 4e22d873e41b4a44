# A bad sector killed the recorder

An independent test of the recorders found it.

**How it showed.** It died of SIGBUS when a student asked for that segment.

**Cause.** The file was mapped.

**Fix.** It is read in pieces of 32 KB. A failure closes that connection, and the copy is made again. In an archive a bad sector now costs only its own entries. The only other mapped files are the lab's records.

**Tests.** The hall's test in `operations.recording`, with a file that cannot be read. Only the find's script lays a real `EIO`, and nothing does so in an archive.
