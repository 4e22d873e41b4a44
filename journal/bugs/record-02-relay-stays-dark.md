# record/02 and ops1/09: a relay stayed dark beside relays that had the stream

**Found by** two independent tests, of the promises under faults and of the operator's tasks.

**How it showed.** One broken link parted a relay from both the encoder and its spare. It never asked the relays that it could reach. And a relay that was fed through another stayed with that one through its whole drain.

**Cause.** A relay knew the address of no other relay but its spare, and only an encoder could name more.

**Fix.** Each of the root's beacons names one of its children, and a relay remembers up to 64 (`KnownRelays`). When it has lost its parent, or a relay that counts it asks it to move, it asks one of them after each round of the encoders.
It goes back to the root as soon as that answers.

**Tests.** `Uplink.FindsAFedRelayWhenTheEncoderAndItsSpareAreBehindOneBrokenLink` and `Uplink.ThatCannotReachTheEncoderLeavesARelayThatDrainsForAnother`.

**Cost and limits.** A beacon is 18 bytes longer, and a relay with no parent asks each encoder up to half as often. After such a break it is dark for 1.5 s, and its members need a key.

**A relay that starts behind the break** had heard of nobody, and stayed dark. If no encoder has answered for 1.5 s since its start, it now also asks up to four relays whose `fleet_listen` the file fixes, as `init` does.
It does not ask them sooner, or a far relay would always begin under a near one. The tests are the first two `ANewRelay` cases. A fleet whose file lists no relays, or leaves their ports to chance, gives it nobody to ask.

**The find's script** stops before its fault, since its `status` relies on a wildcard `admin_listen`, for which the commands now dial loopback. With `--admin` it runs, and relay 2 shows 599 frames of 600.
