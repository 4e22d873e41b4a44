# A crowd on TCP jammed a relay's door, and the jam fed itself

**Found by** an independent test of the operator's side. 0.4.0 had it too.

**How it showed.** 1,300 students with UDP blocked asked one full relay within 10 s. 364 then got neither a picture nor a refusal, no more were answered, and the page did not load for anyone. Those who watched were not harmed.

**Cause.** A crowd waits in the kernel's queue, but a player gives up a dial after 10 s and dials again. Once the queue was that long, every handshake was made for a client that had left.

**Fix.** A connection whose client has hung up before its hello is read is closed with no handshake. No such client could finish one. Plain HTTP is as it was, since a client there may stop sending and still read.
The same crowd now all have their answer 40 s after the last asked, and the page then loads in 14 ms.

**Test.** `HttpServerTest.SpendsNoHandshakeOnAClientThatHasGivenUp` fails without the fix.

**Still open** (`crowd-on-tcp`). The jam ends, but slowly, at about 10 students a second. Probably that is because the queue is served oldest first, so most handshakes go to dials that are about to be given up.
Closing all that have waited some seconds would turn a slow load of the page into a failed one, for a class that opens its link together. Serving the newest first means moving the queue out of the kernel, under the limits on time and connections. Neither was built.
`AnswersTheLastOfACrowdWithinTheWaitThatAJoinerIsPromised` shows the wait.

**Since then.** Handshakes and pages have [threads of their own](../door-threads.md).
