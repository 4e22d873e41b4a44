# After a long loss of the encoder, a viewer searched too slowly (view5/01 and view5/02)

**Found by** an independent test of the viewer's fixes, on real processes.

**How it showed.** The encoder was down for two minutes, and came back on one side of a split. Viewers took 14 to over 50 s to find the relay on that side, and held no refusal. They were also late in finding relays that had restarted.

**Cause.** The fix of [K18](k18-searches-pile-up.md) let the wait between dials grow to 8 s while the viewer's own relay was heard. It assumed that an open link tells when the stream is back. A relay on the wrong side of a split, or a dead one, tells nothing.

**Fix.** The wait grows to 0.8 s, which is what 0.4.0 had with its table full.

**Cost.** While the encoder is down, each viewer of a fleet of over five relays goes on making one connection every 0.8 s. It still holds only five.

**Still open** (`slow-search`). With ten relays, 4 of 20 viewers on real processes still waited 4.6 to 7.6 s. With ten connections they took 3 s at most, but the fleet ran out of files. Dialing faster was not tried, for lack of time.
`OneRelayOfTen.IsFoundInTheTimeOfCheck6` shows it.

**Tests.** `OneRelayOfTen.IsFoundBeforeTheViewerIsStuck` and `Searches.FindRelaysThatRestartHoweverLongTheEncoderWasDown`.
`Searches.ThinOutWhileTheEncoderStaysDownAndEndWhenItIsBack` demanded the 8 s wait, which check 6 does not allow. It now allows 50 dials in 40 s, not 5.
