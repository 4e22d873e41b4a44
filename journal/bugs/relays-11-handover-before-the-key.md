# relays/11: a handover stood in for a key that had not arrived

**Found by** an independent test of the relays.

**How it showed.** A viewer whose relay had been killed took no piece of the next relay's key. It sent that relay's own handover back in a new tenure, and became a member.

**Cause.** A relay vouches as soon as it begins to send a key, since it may die before it hears that the key arrived. Only the protocol's page told a client to wait for the key.

**Fix.** The proof of such a handover now covers the `keys_verified` that the viewer must have reached. The next relay tries the viewer's present count, one less, and none. The messages are unchanged.
A client can still lie about `keys_verified`, as it can about any confirmation.

**Test.** `Handover.ThatComesWithAKeyEarnsNothingWithoutThatKey`, in which the viewer was promoted. A relay now computes up to three MACs for each handover, in place of one.
