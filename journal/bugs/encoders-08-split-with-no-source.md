# encoders/08: in a split, viewers stayed with a leader that had no source

**Found by** an independent test of the encoders.

**How it showed.** The relay that copies the source was on the leader's side. The standby took over the other side, and its viewers saw "disconnected" for the whole split, beside a live relay with free seats.

**Cause.** A relay that hears any leader is not starved, and a viewer does not look further if such a relay says that there is no source.

**Fix.** There are three parts.

- A standby with no live source does not lead while relays are missing ([encoders/05](encoders-05-hiccups-beside-a-standby-with-no-source.md)).
- That alone left the report's case as it was. When the split begins, the standby's source is still live: SRT's buffer holds 120 ms, and silence is noticed after 1 s. One frame of its run is enough to keep a viewer from the leader's relays, whose side may have no votes for a key.
  So unless every relay needs a leader, it first waits for a packet that was sent after the leader fell silent (`Source::heard_until()`). A source with no sound may send nothing, so it waits for at most 6 s.
- If the *leader* is on the side with no source, it says `may_be_outdone` and stops repeating its picture. Its relays then tell viewers that they are starved, and those look elsewhere.
  It says so too if it hears neither the other encoder nor every voter. `search --wide` showed the need in seed 1668, where the standby and its relays had all restarted behind the split.

**Test.** The four tests of a split in `tests/lab/sim/sources_test.cpp`, and `test_it_sends_nothing_when_its_source_goes_with_the_leader` in `tests/operations/standby_input_test.py`.
On the unfixed encoder, `search --wide --encoders 2 --split --no-tree` finds stuck viewers in seed 159. It now fails only for one viewer that has no route, as it does with a lone encoder.

**Cost.** When relays are lost with the leader, a takeover with an SRT source came later by about SRT's latency, until [enc2/02](enc2-02-takeover-waits-for-the-latency.md).

**What is left.** An encoder that already leads with a still image keeps its viewers in a split.
