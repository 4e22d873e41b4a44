# A standby's still image is not shown when a relay is lost with the leader (open)

**Found by** `search --wide`, in 2 of 700 seeds. It is `image-held-back`.

**Cause.** The standby cannot tell that from a split, beyond which the lecture goes on.

**What was tried.** It led after 3 s all the same, which cured this case. We then played a split, in which the leader's only relay failed briefly. These are the viewers, of ten, who had the lecture 7 s later. The rest had the image.

| that relay | today | with the change |
|---|---|---|
| is paused for up to 1.2 s | 10 | 10 |
| is paused for 2 or 3 s | 10 | 0 |
| restarts within 0.3 to 3 s | 10 | 0 |

That loses a lecture which is on, to show an image where there is none, so it was undone. We had feared for the split's joiners, but they only got the image in place of a refusal.

**Tests.** `Sources.AStillImageIsShownWhenARelayIsLostWithTheLeader` is expected to fail. `Sources.ARestartInASplitLeavesNobodyWithAStillImage` holds the other side.
