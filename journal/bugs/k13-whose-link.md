# K13: `status` exited 0 for an overloaded relay, and the page named the wrong link

**Found by** a reading of the manual against the product, for version 0.4.0.

**How it showed.** `status` exited 0 while a relay was lossy, congested or overloaded. A site's full uplink was taken for each relay's own. A policer on a relay's link was blamed on the students.

**Cause.** Only red areas and missing servers set the exit code, and each relay's link was judged alone. A policer makes no queue, and a queue is the only evidence of a server's full link.

**Fix.** `status` exits 1 for any fault of a relay that goes on. When the links of all a site's relays are full, the page names the site.

**Test.** `DiagnosisTest.ARelayThatStaysOverloadedIsNotWell` and `NamesTheSiteWhenTheLinksOfAllItsRelaysAreFull`.

**Still open: a link that drops packets with no queue** (`policed-link`, in `tests/operations/thin_links_test.py`). Loss of the relay's own messages to the encoder looked like the missing evidence.
But a policer of 24 Mbit/s that dropped 31% of the packets to 12 viewers dropped 2 of the relay's 506 small ones, which fit in what the large ones leave. `fq_codel` lets them pass by design.
A probe would have to be as large as a viewer's packet, and a relay's upward messages are limited to 240 bytes. From every server this looks just like one room's bad Wi-Fi, so the card
still blames the students' links. It now names the relay that they share, and says to check that link too.
The relay [now notices](k35-unseen-slow-link.md) such a link after about 4 s, and from then on the page names both causes.

**What failed.** The page withheld its verdict on the students for 7 s, when most poor links were at a relay where they had just turned poor. That is too short: in six runs, viewers were poor for 4 to 12 s before they moved, and were blamed for 1 to 9 s of that.
It is also too long, since `BlamesTheWiFiWhenTheSameViewersLosePackets` wants a room's Wi-Fi named within 6 s, on the same evidence. It was undone.

**Since then.** Closed: the page [calls it unknown](../unknown-status.md) until the relay can tell.
