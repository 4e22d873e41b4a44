# A second host of one generation could not ask a relay with no fixed port

**Found by** a review of the arguments for impossibility (K16, K75).

**How it showed.** An encoder's name was pointed at a new host with the old file. If the file fixed no `fleet_listen`, that host had nobody to ask, and a new relay took a second stream from it.

**Fix.** Such a relay tells its port at `GET /fleet-port`, and an encoder with a DNS name asks up to four of them. The answer is only a hint, since what is said at that port needs the fleet's secret.

**Cost.** Anyone can learn that port, as a scan would tell them.

**Test.** `test_a_second_host_learns_of_the_first_from_a_relay_with_no_fixed_fleet_port` in `operations.names`.

**Open: `unseen-twin`.** A host that reaches no relay of the old fleet [cannot tell that from a power cut](../generations.md#two-hosts-of-one-generation). Two cases could be cured and are not: only relays beyond those that it asks are running, or their certificate is of an authority that its host does not trust.

## Relays that restart

An independent test (herald/08) found that a twin stopped standing aside once the relays had restarted, since it asked each for its port only once. It now asks every 2 s, which costs a few relays one request as often. The test is `server.WitnessBook.FollowsARelayThatRestartsWithAnotherPort`.
