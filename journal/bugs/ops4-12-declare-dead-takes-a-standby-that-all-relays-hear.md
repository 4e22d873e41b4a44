# `declare-dead` took a standby that every relay heard

**Found by** an independent test of the operator's tools.

**How it showed.** With only the path between the encoders cut, the leader accepted that the running standby was dead.

**Cause.** The key fence sees the other encoder through a relay only while that one leads.

**Fix.** Each relay's heartbeat says whether the other encoder answers it, and the command is refused while one says so. The fence is unchanged.

**Test.** `AdminTest.AnEncoderThatARelayHearsCannotBeDeclaredDead`.

**Cost.** In a fleet of over 250 relays, whose heartbeats are slower, the command is refused for some seconds more after a real death.
