# The gate

The gate is unchanged, but the frames that pass it are no longer one tree: see [A tree for each viewer](versions.md).

**Problem.** No viewer may be sent a frame whose reference it has not confirmed. The promise could be kept by the encoder (predict
only from what everyone holds) or by the relay (hold each frame until this viewer has confirmed its reference).

**Options.** These numbers are from the models made before the product; `reference-structure.md` has the product's own.

| where safety lives | cost |
|---|---|
| The encoder predicts every frame from the common frame | 1.8 to 10.7 times a chain's bytes, by content; one stalled viewer enlarges everyone's frames; and it is still unsafe for joiners and for a viewer that lost its decoder |
| The relay gates only anchors, and deltas chain freely | breaks the promise whenever the round trip passes 33 ms |
| The relay gates every frame, over a chain | one frame each round trip: 7 a second at 140 ms |
| **The relay gates every frame, over a shallow tree** | 1.2 to 2.3 times a chain, and about one round trip of delay for each level |

We took the last. The encoder's choices then cannot give a wrong picture, and the gate is 50 lines.

**How it is enforced.** `Sender::start` takes only a `Clearance`, which only `Gate` (for viewers) and `Child` (for relays) can make.
A clearance can go stale, when a viewer withdraws or adopts a key, so every transfer is checked against the gate again after each
report, and an invariant checks once more at each burst. The relay does not accumulate confirmations: it keeps the newest report whole.
That removed a class of bug before it was written, since nothing old can survive a withdrawal.

**What we learned.**

- A QUIC ACK is not a confirmation: Firefox acknowledges datagrams that it then drops. We keep two channels in one message: `arrivals`
  for repair and `state` for the gate. If all of a frame's pieces are acknowledged and it is not confirmed, it is sent again.
- The gate moves the weak point to the *uplink*. A lost confirmation of a spine frame stops everything. Our first worst gap (437 ms) was
  267 ms of lost feedback. Repeating confirmations cured that and caused the next fault: in an outage some 22 unanswered messages shut the
  browser's own congestion window, and the viewer stayed mute for up to 1.4 s after the link was back (38 misses of the 500 ms promise
  in `outages.json`). Pieces now echo the viewer's clock, and unanswered feedback is spaced to last for 1.4 s: no misses.
- The viewer's own check caught our first decoding bug. To catch up, it skipped an inner frame and then showed that frame's child. The
  slot table saw the wrong reference, the viewer withdrew, and it cost a key in place of a wrong picture.
- We guessed that a relay could trust "the viewer answered just now". A relay waking from a 6 s pause read old feedback from its socket
  queue, and sent keys to viewers that had long gone. Liveness is now the send time of the newest packet known to have arrived.
