# While DNS failed, a relay could not pass the presenter's call on

**Found by** an independent test of access.

**How it showed.** With DNS down, a presenter who stopped and started stayed "disconnected", although the relay was attached to that very encoder. The log blamed the passphrase.

**Cause.** The copy looked the encoder's name up for each call, and kept no address.

**Fix.** The copy looks up nothing. It takes the addresses from the relay's `AddressBook`, which keeps the last one of each name, and the log says so if a name was never found.
Keeping a last address in the copy itself would not have helped the first call of an outage.

**Test.** `operations.presenters`, `test_one_is_put_through_while_the_encoders_names_are_not_found`. On 0.4.0 the sources never go live.

**Cost.** None. A slow name server also no longer delays the end of a call.
