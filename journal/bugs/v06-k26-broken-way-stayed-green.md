# A broken way in or out left `status` green (K26)

**Found by** the project's own records, and by a test that breaks each link from the presenter to the student and the recorder.

**How it showed.**

1. With UDP blocked between the ingest host and the pool, the class had no picture. `status` took that for the presenter's absence, which does not count.
2. With one relay's port closed to students, all its viewers went elsewhere. It stayed good, and its seats counted as free.
3. After the route to the relays grew longer, the page said for up to 20 minutes that the leader's link was full.

**Cause.** Nothing compared an ingest host's calls with the encoders' sources, or one relay's silent visits with the others' gains. The gauge of queues kept its least round trip for 20 minutes, whatever the delay did.

**Fix.** A call that has reached no encoder for 15 s is the servers' fault. A relay whose viewers fell silent and turned up elsewhere is *unreached*. A delay that harms nobody for 50 s is a route.

**A wrong guess.** The test first blocked the ingest's own port, and nothing happened. It is the ingest host that calls the encoders.

**What failed.** On busy cores the test failed 8 times of 8. Any hiccup of a server, such as half a second with no frame, hid both a deserted relay and a whole class that had fallen silent. Now only a relay's own long pause does, since nothing else can lose a goodbye.

**Test.** `operations.broken_way`, `DesertionTest.*`, `CampusTest.ACallThatReachesNoEncoderIsTheServersFault`, and `DiagnosisTest.ALongerRouteToEveryRelayIsSoonNoFullLink`. Those of 2 and 3 were seen to fail without the fix.

**What no server can know.**

- A relay that no student has tried looks like one that none can reach, and one that is mended like one that is not. So *unreached* turns grey after a minute, and `doctor`, run on the students' network, gives the answer.
- A sender that hangs on a still screen with no sound sends just what a sound one does: nothing.
- A cut between the presenter and the ingest host looks like a presenter who has left. `status` names the lecture, and exits 0.

**Cost.** A presenter who calls and sends no picture for 15 s makes `status` exit 1. A standing queue that costs no packet is named only for its first 50 s.
