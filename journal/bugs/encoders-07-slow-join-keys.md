# encoders/07: a slow join key was thrown away again and again

**Found by** an independent test of the encoders.

**How it showed.** On a grainy picture and too few cores, joiners had neither a picture nor a refusal for 17 s and more.

**Cause.** A join key was dropped if its picture was over 3 s old, which counted the time that it took to make. The next took as long.

**Fix.** Only the time for which it has been held counts. A relay gives an old key to a viewer that has waited 1.9 s, and replays the spine from it.

**Test.** `Encoder.SendsAJoinKeyThatWasSlowToMake`.

**Open: `slow-join-key`.** The joiner waits for as long as the key takes to make and to send, which on such a host is longer than check 7 allows. In the report's own case, on a busy machine, the first key was sent
and the wait was 5.1 to 5.6 s, against that script's 5 s: 2.6 s to make 4.7 MB, and the rest to send and decode it. A refusal in time would meet the check, and only send the student away just before the picture.

The leader now tells the relays when its next key can come, going by how long the last one took. That cannot foresee the first slow key, which is what the marked test has.

**Why it stays.** A joiner can be given a new key, or an old one and all the spine since. The relay already chooses the quicker. Where the host needs longer for the one than is promised, and the other is too old, no picture can come in time. A lossy key would be quicker, but goes to everyone, which the brief forbids for a join.
