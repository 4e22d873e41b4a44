# A slow read of the certificate froze every viewer

**Found by** an independent test of access and the network, and an independent test of the operator's tools (operator/14).

**How it showed.** With the certificate on a share that stalled, every viewer froze for as long. `/readyz` and `status --id` said "ready" throughout.

**Cause.** The relay read both files four times a second on the thread that carries the stream. The admin port answered from the last status, however old.

**Fix.** A `SideThread` reads, checks and prepares the certificate, and hands the loop the result. Both carriers now get the same bytes, where HTTPS had read the files a second time.
A reload read the config and the platform's keys on the loop too, and now has a thread of its own. A relay that stops leaves such a thread behind if it is stuck.
A relay whose loop has not run for 2 s is not ready, and says that its main thread is stuck.

**Test.** `operations.stalls` puts FIFOs in place of the certificate and the config, and `AdminTest.ARelayThatIsStuckIsNotReady`. With the share stalled for 6 s, the longest gap is 50 ms.

**What still waits.** The start, before there is a stream. And `--records`, a flag for tests: it writes into a mapped file so that a killed server loses nothing, and a stalled disk can hold up such a write.
That breaks no promise, and is left. Records promise that an event is written before anything that follows from it is sent, so the stream has to wait for them. The manual's commands put a server's records in `/dev/shm`, which has no disk.
Standard output was [operator/11](operator-11-unread-log.md), and a look-up at shutdown [access/05](access-05-failed-dns-answer.md).
