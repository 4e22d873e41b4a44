# `operations.downloads` had no margin

**Found by** the project's own CI (K83, T27).

**How it showed.** An HTTPS download that is not read took 49.2 to 50.9 kB, against a limit of 50.

**Cause.** Each connection took 40 kB, of which OpenSSL's buffer for one record was 17. The first handshake takes 2.8 MB once, which is 7 kB for each of the test's 400.

**Fix.** Records have at most 10 KiB, as a WebSocket's batches always had. Five runs then took 41.1 to 41.5 kB. The limit is unchanged.

**Test.** `operations.downloads`.

**A wrong guess.** Freeing the 10 KiB that held the file's start gained under 1 kB by itself. It is kept.

**Cost.** A large file takes 1.6 times as many records and writes. We did not measure that CPU.
