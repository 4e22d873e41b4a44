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
