# Unread downloads took a relay to gigabytes

**Found by** an independent test of the relays.

**How it showed.** 2,000 connections that asked for the decoder and did not read it took a relay from 20 MB to over 1 GB.

**Cause.** Each response held its own copy of the file.

**Fix.** Files are sent from the program's own bytes, 8 KiB at a time. Two more causes of the kind showed at the cap of 8,192 connections:

- Asio's TLS stream keeps 68 kB of buffers for each connection. `TlsSocket` gives OpenSSL the socket itself, and lets it free its buffers when idle.
- A request that is never finished held up to 32 KiB, and far more once parsed. All such requests now share 4 MiB, and the oldest is closed past that. A request is forgotten once it is answered.

| 8,400 connections, under a limit of 640 MB | peak, with only the copies gone | peak now |
|---|---|---|
| unread downloads (0.4.0 dies) | 49 MB | 49 MB |
| the largest request, but for its last bytes | 444 MB | 55 MB |
| 3,200 tiny headers, and an unread download | 473 MB | 121 MB |

Over HTTPS the cap was not reached, since handshakes are paced and an unread download ends after 60 s. At 6,100 connections the peak was 239 MB.


**Test.** `operations.downloads`, over HTTP and HTTPS, and `HttpServerTest.UnfinishedRequestsShareABudgetAndTheOldestGivesWay`.
