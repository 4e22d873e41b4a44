# An encoder that restarted with its clock ahead ended a live lecture

**Found by** an independent test of wrong clocks.

**Cause.** A plan's age says how long the source has been gone. A server reckoned it at its start from the date on its disk, and kept that though its relays knew better.

**Fix.** A plan's news says whether its age was counted or came from a date. The second kind gives way to the first, in either direction, so a clock that is behind no longer keeps an old lecture on either. An encoder ends no lecture before a relay has answered.

**Test.** `plan.Plans.AnAgeThatARelayHasCountedCorrectsARestartedEncodersClock`.

**Cost and limit.** One tagged field, which 0.6.0 passes over. If all the servers that an encoder hears have restarted too, only clocks are left, and it goes by its own.
