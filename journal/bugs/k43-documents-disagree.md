# K43: the documents disagreed in 24 places

**Found by** a reader who listed all that the brief and the documents promise.

**Cause.** Limits were stated in several pages, and a change rewrote only one of them. The headlines left out runs that had gone badly.

**Fix.** Where the product fell short of the stronger sentence, the product was mended: the exit code of `status`, `max_devices`, tickets in the clear, and the order of captions. Each has its own file here.
Elsewhere both sentences were true of different things, and each now says of which: the life of a consent, the seats of a relay, the rate of messages, and the two limits on a relay's silence.
The headlines now give every run.

A second reading of all 24 found four left. The steps for restarting a relay did not except the one that copies the source (D4). Three released changelogs said too much, and now give the limit:
on a platform's passes (D12), on misses of which a case remains (D15), and on a lone encoder's restart (D20).
D17 is no disagreement: a server repeats four lines, and the player shows a joiner three.

**Test.** None can compare prose. `operations.links` and `operations.known_issues` check what can be checked.
