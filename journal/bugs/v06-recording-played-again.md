# An encoder that restarted while no relay had the stream played its recording again

**Who found it.** CI, where `test_restarting_one_and_then_the_other_plays_no_ended_recording_again` of `operations.standby_input` failed once.
It was taken for a test that fails by chance. With 16 copies on 8 cores it failed in 12 runs of 160, and each time the product was wrong.

**How it showed.** Both encoders had played a recording to its end, and were restarted in turn. The second played it all again, where the manual says that only stopping both does that.
In mid-lecture, an encoder that restarted while all relays were down for 6 s could lead afterwards from the recording's start. A lecture of 20 s then took 36.

**Cause.** An encoder learned the other's place only from a relay's beacon. The first to restart takes over, ends the played-out lecture and begins anew, and for about a second no relay is attached to it.
If the second started in that second, the relays went to the one with a live source, and it never heard of the end.

**Fix.** The encoders' own heartbeats carry their places. An encoder that has made no frame skips ahead to the other's, if that is over 500 ms further on.
It never goes back, so a late heartbeat does nothing, and two that both wait cannot swap places.

**Wrong guesses.** That a beacon told a place just short of the end, or that a relay repeated a dead leader's last word. The logs showed that no word came at all.
A first version kept the last place that it had heard. That would have moved a copy which arrives after the leader's death, so each is now used once.

**What failed.** An independent test of the fix (dean/03) started both encoders 12 s before their relays, one with a copy that was cut short. Its end stopped the whole copy, and the class got nothing. Now an encoder that is playing does not heed the other's end.
A second test (proctor/01) started the whole copy only after that end, with the same result. So an encoder tells no place until it has made a frame or heard a leader.

**Tests.** `StandbysRecording.HeedsTheOtherEncodersEndUnlessItIsPlaying` and `test_a_copy_that_has_run_out_before_any_relay_was_up_ends_no_lecture` are for those. `test_nor_does_one_that_restarts_while_no_relay_can_tell_it_of_the_end` and `test_a_restart_in_mid_lecture_with_no_relay_goes_on_from_the_others_place` kill the relays, so both fail every time without the fix.

**Cost.** Up to 8 bytes in a heartbeat between encoders, in a field that 0.6.0 skips. An encoder that can reach neither the other nor a relay that has the stream still starts from the beginning, since it cannot tell that from both having been stopped.

## What remains

An encoder whose short copy has ended goes on telling that end, though the other plays on (proctor/03). If that one is lost too, its replacement heeds the end. That was so before this fix. None was tried: an ended encoder could tell the leader's place instead.
A short copy that nobody was sent also still ends the lecture through the beacons, if relays come up before the other encoder does. That too was so before.
