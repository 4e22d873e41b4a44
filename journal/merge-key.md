# Merging two leaders with one key

## The problem

Each side of a split has its own chain of pictures. When it healed, the relays of the worse leader changed at once, and their viewers froze until a join key came. On `search --one-fault`, one clean split of two sites broke a promise in 94 runs of 100.
[Conflicts](conflicts.md) held that a heal needs a new kind of frame, or two leaders for good. A shared key that begins a run is a third way.

## What we chose

A relay goes on serving its own leader, asks the better one for a key, and votes for it. The key is coded beside the stream, in a join key's turn. Once it is out, the leader decodes it as a standby would, and goes on from it.
So real AV1 needed only a lossy key from a second context, and nothing in the frame coder.

| step, on `search --one-fault`'s splits | first seed | runs that fail |
|---|---|---|
| 0.5.0 | 400004 | 94 of 100 |
| the merge key | 200006 | 7 of 300 |
| and a merge after a split of under a second too | those seven | 2 |
| and no common frame for 1 s after it, in place of 0.5 s | 200006 | 1 of 300 |
| the same, with the stream held up while the key is made ([patch](merge-key-inline.patch)) | 200006 | 35 of 300 |
| the merge key goes before a join key that is waiting | 400004 | 0 of 600 |
| with the viewer's key ledger too | 500003 | 1 of 600 |

The last two ranges were fresh. Holding the stream up is the simpler design. It stops the winner's viewers for as long as the key takes to code and to get its votes, and again for each key that is thrown away.

On real processes with AV1 (`trial tests/lab/played/open/heal-clean-split.json --input demo`, one run), the key took 40 kB where that page's join keys took 132 to 179. The worst gap at the merge was 161 ms, and 619 ms on a thin link.
That run failed check 8's frame rate throughout, on a machine that other work had overloaded.

The ordinary search gains little. With two encoders, 600 seeds from 42000000 went from 76 failures to 67 with the first version. The eight that we read all kill a leader during the split or at its heal.

## What failed

- **Asking at once.** Just after a heal, whichever leader first hears the other side has the better standing. Voters split between the two, and nobody made a key for 2.4 s. A relay now waits 315 ms, which costs nothing while both play.
- **Following an elected leader at once, for its whole first second.** Viewers could still decode its line, but had up to 0.9 s of its spine to replay, a round trip for each frame. Far ones froze for 1.2 s.
- **A patience of 4 s.** A join key left just as the voters came free, and the merge key was then too late.

## What it costs

Every viewer fetches a key at a heal, where the losing side alone fetched one three times as large. The losing side's joiners wait for the merge, since its voters have turned to the winner.
