# After a long loss of the encoder, a viewer searched too slowly (view5/01 and view5/02)

**Found by** an independent test of the viewer's fixes, on real processes.

**How it showed.** The encoder was down for two minutes, and came back on one side of a split. Viewers took 14 to over 50 s to find the relay on that side, and held no refusal. They were also late in finding relays that had restarted.

**Cause.** The fix of [K18](k18-searches-pile-up.md) let the wait between dials grow to 8 s while the viewer's own relay was heard. It assumed that an open link tells when the stream is back. A relay on the wrong side of a split, or a dead one, tells nothing.

**Fix.** The wait grows to 0.8 s, which is what 0.4.0 had with its table full. That was not enough: with ten relays, 4 of 20 viewers on real processes still waited 4.6 to 7.6 s.
So a viewer that knows ten relays or fewer keeps a connection to each, as 0.4.0 did. It then hears at once, and dials nothing more.

**Why not dial faster.** Five connections cover ten relays in time only at two handshakes a second for each viewer, for as long as the encoder is down. An idle connection costs a relay far less.

**Cost.** While the encoder is down, a relay of such a fleet has up to nine waiting connections for each seat. It takes 8,192, and closes further ones.

**Still open** (`slow-search`). In a larger fleet a viewer holds five connections, and makes one every 0.8 s. No relay that it hears knows which one has the stream, so it must try each,
and a time that does not grow with the fleet needs connections or handshakes that do. `OneRelayOfSixteen.IsFoundInTheTimeOfCheck6` shows it.

**Tests.** `OneRelayOfTen.*` and `Searches.FindRelaysThatRestartHoweverLongTheEncoderWasDown`.
`Searches.ThinOutWhileTheEncoderStaysDownAndEndWhenItIsBack` demanded the 8 s wait, which check 6 does not allow. It now allows 50 dials in 40 s, not 5.
