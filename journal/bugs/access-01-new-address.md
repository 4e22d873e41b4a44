# A relay whose host got a new address was cut off for good

**Found by** an independent test of access and the network.

**How it showed.** After a new DHCP lease the relay logged `cut off from the encoder` until it was restarted, while `doctor` on its host reached the encoder.

**Cause.** A socket on a wildcard writes to each peer from the address that the peer last wrote to, as a host with several addresses must. Only a packet from that peer replaced the entry.
The kernel refused every packet from the lost address, and the encoder never writes first.

**Fix.** A packet that the kernel refuses for its source ends the entry, so the next one leaves from an address of the kernel's choice.
An address can also stay on the host and no longer lead to it, as in a renumbering, and then the kernel refuses nothing. So on the fleet port an entry also ends after 2 to 4 s of silence from its peer.
The viewers' port does not do that: a spare connection is silent for longer, and its client takes packets from one address only.

**Test.** `UdpSocket.AWildcardLeavesAnAddressThatItsHostHasLost`, for both families, and `AWildcardForgetsOnlyThePeersThatAreSilent`. On three hosts made of namespaces the relay is attached 0.5 s after the change.

**Cost.** One batch of packets is lost.
