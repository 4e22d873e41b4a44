# relays/07: a class that came before the encoder was told "Full" beside empty relays

**Found by** an independent test of the relays.

**How it showed.** With no encoder since the relays started, the relay that served the page seated what it could, and refused the rest with no offers.

**Cause.** With no word from an encoder, the fleet seemed to have no free seat.

**Fix.** A full relay that has never been told of a fleet redirects to the relays that its file lists. As ever, that list has only relays with certificate files.

**Test.** `FullRelay.ThatHasNeverHeardAnEncoderSendsViewersToTheOthersThatItsFileLists`, whose viewer was turned away.
