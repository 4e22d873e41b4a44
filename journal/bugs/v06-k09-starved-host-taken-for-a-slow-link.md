# A host that was short of CPU was taken for a slow link

**Found by** [a trial of a whole campus](../campus-at-full-size.md), and by `browser.unknown` on shared cores (K9).

**How it showed.** A relay logged `slow link` with no seats, and refused newcomers for a minute after the shortage. With ten busy loops on a small trial's one core, it believed in a link of 3 Mbit/s, in one run of two.

**Cause.** The link's gauge stood aside only while the thread was busy. But a thread that has been woken and waits for a core is still inside its wait for events, and so counts as idle. A trace showed it 1% busy and 50 to 140 ms late, with "queues" of up to 39 ms to its parent and 240 ms to its viewers.

**Fix.** The host tells the gauge how long after its deadline each turn came, which also covers a hypervisor, a quota and a paused process. A queue counts only beyond three times the recent lateness, and viewers who go short count only while that is under 50 ms. The lateness halves in about half a second.

**Tests.** `operations.starved_host` gives the servers a core in turns. Without the fix the relay logged a link of 6 to 8 Mbit/s in three runs of three. `ALinkGauge.DoesNotBlameTheLinkWhileItsIdleThreadWaitsForACore` and the two after it hold the rule's bounds.

**Wrong guesses.** [The first attempt](v06-core-04-guess-about-a-link.md) held that a relay cannot tell the two apart, and only sped up the disproof. Forty busy loops in the trial's own session did it no harm at all; they needed sessions of their own.

**Cost.** A host that runs late finds a really slow link only if its queue is that much longer. One that stalls for 55 ms every few seconds finds no policer.

**What stays.** `browser.unknown` then ran eight times, four at once on two cores. No relay kept to fewer seats, but two runs failed that case because viewers had really frozen. In one of them the fleet page said that a relay's own link had been full for 1 s, with a queue of 10 ms.
That comes from the heartbeats' gauge, which excuses only long pauses. It refuses nobody. The next thing to try is a flag in the heartbeat of a server that runs late. That has not been tried.
`ALateHost.ShowsNoQueueOnARelaysLink` shows it (`late-host-shows-a-queue`): an encoder that gets a turn every 140 ms reads a queue of 93 ms on a link that has none.
