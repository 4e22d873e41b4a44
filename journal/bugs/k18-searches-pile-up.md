# K18: a search piled up connections

**Found by** a trial of `scenarios/small-fleet.json`, which ended with "Too many open files" at a limit of 20,000.

**Cause.** A viewer with no frames dials every relay that it knows, since any may be on the side of a split that has the stream. It held up to ten connections, where three are usual.
In a larger fleet it then replaced one every 800 ms, for as long as the encoder was down.

**Fix.** It holds five. One is closed only when another has opened, so a dial to a dead relay costs no live link. While its own relay is heard, the wait between dials is a sixteenth of the search's age, from 0.4 to 0.8 s.

**What failed.** The old order closed a link that only waited before a request that nobody answered. With five places, dead requests then filled the table. Silent links now go first.

**Cost.** In a fleet of six to ten relays, a viewer no longer hears at once from every relay. It takes up to 0.8 s for each further relay that it tries.

**What is left.** In a fleet of over five relays it still replaces a connection every 0.8 s while the encoder is down. A wait that grew to 8 s was [undone](view5-01-search-too-slow-after-a-long-outage.md).

**Tests.** `Searches.HoldFewConnectionsWhileTheEncoderIsDown` and `Searches.ThinOutWhileTheEncoderStaysDownAndEndWhenItIsBack`.
