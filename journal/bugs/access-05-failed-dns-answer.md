# One failed DNS answer cut every relay off for good

**Found by** an independent test of access and the network.

**How it showed.** The encoder's name had an A and an AAAA record, and the question for the A record failed for 2.5 s. Every relay logged `encoder found` with the IPv6 address.
Heartbeats stopped, and no relay attached again after the encoder's next restart.

**Cause.** Three things together. `getaddrinfo` reports success if either question succeeds. `resolve_address` ranked the known address above IPv4, so it never went back.
And the address book took an address that its IPv4 socket could not send to.

**Fix.** IPv4 ranks first. If a name that was on IPv4 answers with IPv6 alone, the A question is asked again by itself, and a failure keeps the old address.
The address book, of relays and of encoders, treats an address that its socket cannot reach as `encoder not found`.

The look-ups now run on a `SideThread`, which a server leaves behind when it stops. Before, a server that was restarted while the name server was silent waited for the resolver's timeout.

**Test.** `operations.names` runs two relays, one on each kind of socket, against a name server that fails. On 0.4.0 both take `[2001:db8::1]`.
Also `AddressBook.TakesNoAddressThatItsSocketCannotReach` and `EndsThoughTheNameServerNeverAnswers`.

**Cost.** One more question, only while such a name answers with IPv6 alone. A relay that starts while no encoder can be found still exits with the cause, and its unit starts it again each second.
