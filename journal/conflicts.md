# Where the promises are said to conflict

A second reader, who wrote none of these arguments, tried to refute each. Only the one on SRT was tried on real programs. The rest is reasoning.

| claim | verdict |
|---|---|
| [a key at the end of a pause](bugs/k05-key-at-the-end-of-a-pause.md) | stands |
| [keys after a false death](bugs/k06-keys-after-a-false-death.md) | stands, with a gap in its proof filled |
| [the relay that copies the source](bugs/k21-source-relay-has-no-spare.md) | **refuted for a relay that restarts**; stands for a dead host |
| no route | stands |
| a restart during a join | **refuted for one restart**; stands for several |
| a relay that is lost as it begins to count a viewer | stands, for one round trip |
| no quorum | stands, with the same gap filled |

## A key at the end of a pause

Check 9 counts only keys that a relay accepts, so a second message could confirm each key first. That only moves the window: some message is the last, and the leader can stop while it travels.
The standby could serve joiners from the key that was accepted, and make none. But a pause can be of any length, and after some tens of seconds no replay meets check 8.

## No quorum, and a false death

**The claim.** An encoder that hears neither its peer nor most voters cannot know whether the other side makes keys. Check 9 forbids its key if so, and checks 7 and 11 demand one if not.

**The gap.** Both proofs assume that a joiner needs a new key within 2.5 s. It does not: a key of 4 s ago and a replay will do. So two encoders that cannot hear each other could make keys unasked, in turns of a little over 2 s.

**Why it stands all the same.** Turns need a common clock. Wall clocks are stepped, steady ones drift by up to 200 ppm each, which uses up a guard of 250 ms in ten minutes, and a restart loses the phase.
Unasked keys also break `key_free_s` whenever a standby is lost inside it. With keys only on request, a joiner waits over 4 s for its side's turn.

A change of voters behind a split is not beyond cure where disks are kept: each side could store the old list, and demand most of both. That would also take away the operator's way to replace voters that are lost for good.

## The relay that copies the source

The proof says that only the sender's own 5 s of silence can end its call. SRT has a shutdown packet, which is not authenticated, and needs only the caller's address and socket id.
FFmpeg called a listener with a passphrase through a small UDP forwarder, and both were then killed. It gave up after 5.16 s. With one such packet from the same port 0.2 s after the kill, it gave up after 0.27 s.

So a relay that stored those two values could end the old call as it restarts. That would save about 4 s of the 6. It would be no spare: the sender still has to call again, and a host that is dead sends nothing.

## No route

**The claim.** After 4 s, a cut for good and a cut of 6 s look the same. Check 6 demands a refusal in the first, and `refusals: none` forbids one in the second.

It stands, and more is true. With `none`, the first run alone cannot be passed, since no picture can be made. And a viewer that reaches no relay can be refused by none.
Holding one frame back, to show it at 3.9 s, would end the gap in the records and help no student.

## A restart during a join

**The claim.** A process that has just started must wait 2 s before its first key, so a joiner that has already waited is late.

That assumes the first wait. But a joiner waits for the fence only when a key is under 2 s old, and then that key and its short replay could be sent at once. Otherwise a new key can be made at once.
The worst restart then comes as that key's last piece travels. The joiner has spent its three round trips and one key's time, and needs 2.03 s, one trip and the key's time again. J leaves 470 ms for the last two, or 140 ms if voters restarted too.
At 15 Mbit/s a key of 240 kB takes 128 ms. So one restart is no conflict, except on the thinnest and longest covered links with restarted voters. What it takes is never to keep a joiner waiting while its relay has a recent key.
A start with no fault is none either, since 2.36 s is less than J.

It stands for two restarts under 2 s apart, if nobody who saw the first is left to say that no key went out. It also stands for check 5, when every server restarts within the time that a frame takes to reach the screen.
A player that stopped showing its queued frames would then pass, by freezing sooner.

## What is left around the encoders

This section has had no second reader. Seeds 51,000,000 to 51,001,499 were played on 83e4f6d, and 158 failed. They are sorted by the timeline of their first late join or long gap, so the counts are rough.

| class | seeds | is it a conflict? |
|---|---|---|
| no route, and no refusal | 12 | Yes, as above. |
| a joiner has already waited when the encoder and the voters restart, or the encoder restarts twice | 14 | For two restarts, as above. For one, the fence takes 2.36 s of J's 2.5, and no relay is left with an old key. Only a shorter fence, or a key that has reached the relays before it may be used, would help. |
| the encoder and all the relays that it reaches restart within the playout delay | 7 | Yes: check 5 allows 500 ms and no key, no server holds a picture, and check 9 puts the key off by 2 s. |
| an encoder restarts within the playout delay, and no standby is ready | 11 | [No, but the cure is a new kind of frame](bugs/k33-lone-restart.md). In seven of eight that were timed, fetching and decoding the chain took the whole wait. |
| a split between two leaders heals | 14 | Only if the fleet is to have one leader again: see below. |

**A heal.** The viewers of the side that yields are not blocked, so check 5 allows them no key. Check 2 then needs a frame of the winner's that is predicted from a picture which they hold and the winner has verified.
A picture from before the split is over 60 captures back after 2 s, and a viewer confirms only the last 128. If the winner goes on from the loser's picture, its own viewers need the key.
Two ways remain. A frame could turn the loser's picture into exactly the winner's, which needs a new protocol for viewers. Or the two leaders could stay for the rest of the lecture, which leaves no standby, and no keys for the side with fewer voters.

## A relay that is lost as it begins to count a viewer

**The claim.** The viewer cannot know whether it was counted. Check 4 demands a key if so, and check 5 forbids one if not.

Asking the viewer first only moves the doubt to its answer. One way out is left by the letter: a key is allowed in a gap that a kill touches, so the viewer could stay frozen until its key begins. That breaks check 12, and is worse for the student.

So it stands, but only for the round trip in which a relay's word on counting is under way. It does not cover a pause of just under 1,500 ms. From 1,500 to 1,750 ms a key is allowed and not demanded, so a limit in the middle of that band would pass both checks, at the cost of half of check 4's allowance.

## A drain with nowhere to go

A drain that times out in a fleet with no other seat drops its viewers. No system can pass it. `sim` [notes that stop as a kill](bugs/k31-left-out.md) only if the fleet had no free seat, since otherwise it would also excuse every drain that times out by a bug.
