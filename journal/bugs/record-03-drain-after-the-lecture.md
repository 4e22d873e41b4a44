# record/03 and relays/04: a drain after the lecture ran into its timeout

**Found by** two independent tests, of the relays and of the promises under faults.

**How it showed.** After a recording had ended, a relay's viewers moved within 0.2 s. It still stayed for 20 s, and then logged that it had dropped them. With the encoder stopped, the viewers did not move at all.

**Cause.** A viewer reports to its old counter until the new one calls it a member, and with no frames nobody is one. The old relay waited for every such viewer, although it counted none of them.
With no encoder, no other relay has anything to offer, and so none takes a viewer over.

**Fix.** The relay waits only for viewers that are its members now. One that has heard no encoder for 3 s has nothing to serve, and is drained at once. `RelayStatus::drained` holds the rule.

**Test.** `Handover.LeavesADrainingRelayEmptyWhileNobodyCanBeAMember` and `Handover.IsNotWaitedForWhenNoEncoderRuns`. Neither relay became empty before.

**Cost.** With no encoder, a draining relay's viewers lose their connections up to 20 s sooner. They keep their passes.
