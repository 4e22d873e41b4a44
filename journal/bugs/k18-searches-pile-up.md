# K18: a search piled up connections

**Found by** a trial of `scenarios/small-fleet.json`, which ended with "Too many open files" at a limit of 20,000.

**Cause.** A viewer with no frames dials every relay that it knows, since any may be on the side of a split that has the stream. It held up to ten connections, where three are usual.
In a larger fleet it then replaced one every 800 ms, for as long as the encoder was down.

**Fix.** It holds five. One is closed only when another has opened, so a dial to a dead relay costs no live link. While its own relay is heard, the wait between dials is a sixteenth of the search's age, from 0.4 to 0.8 s.

**What failed.** The old order closed a link that only waited before a request that nobody answered. With five places, dead requests then filled the table. Silent links now go first.

**Cost.** A viewer takes up to 0.8 s for each further relay that it tries. That was too slow for check 6, so in a fleet of up to ten relays it [holds a connection to each](view5-01-search-too-slow-after-a-long-outage.md).

**What is left.** In a fleet of over ten relays it still replaces a connection every 0.8 s while the encoder is down. A wait that grew to 8 s was [undone](view5-01-search-too-slow-after-a-long-outage.md).

**Tests.** `Searches.HoldFewConnectionsWhileTheEncoderIsDown` and `Searches.ThinOutWhileTheEncoderStaysDownAndEndWhenItIsBack`.

## A chain of redirects dialed without pause

**Found by** tracing the fault search's full fleets. At each refusal a viewer closed its links to the other relays that had refused it, and each redirect then dialed one again. A stalled viewer that was sent back to its own relay so made 40 handshakes a second.

**Fix.** While it has a seat it keeps those links. It asks again on one after 200 ms if it has since been sent there. A viewer with no seat still keeps only one, since thousands may be waiting, and its chain ends after 1.5 s.

**Test.** `FullFleet.IsNotDialedRoundAndRoundByAWatcherThatIsSentBackToItsRelay`.
