# An input that was changed just after an agent's death stayed the old one

**Found by** an independent test of control and the operator's tools.

**How it showed.** The change was confirmed, and the old camera stayed on the air and on the record.

**Cause.** A change was refused only once the agent had been silent for 5 s. Its encoder lives on and hears nothing, and with two agents no third could take its slot.

**Fix.** A booking is confirmed only once no encoder reports a plan from before the change of input, and otherwise gets 504. Control also unseats such an encoder, by a successor that shares the other host until it holds the slot.

**Test.** `Campus.AnEncoderThatCannotLearnOfANewInputLosesItsSlot`, and `test_an_input_that_an_orphaned_encoder_cannot_take_is_not_confirmed`.

**What failed.** Emptying the slot passed our first unit test and changed nothing on real processes: relays leave an encoder only for a successor. And the successor alone was not enough, since the old encoder leads on while the new input has no picture, or if its agent was the only one. The 504 tells the operator to remove the lecture then.
The wait at first counted the last report of a host that had long been dead and replaced, so every later change got 504. An independent test of the fix found that (`lectern/01`). Leaving out the hosts that the plan no longer names did not help, since it goes on naming a dead one. An encoder now counts until a successor holds its slot.

**Cost.** Such a change takes about a second to be confirmed. The bulletin has a new optional field, `input_changed_at`.
