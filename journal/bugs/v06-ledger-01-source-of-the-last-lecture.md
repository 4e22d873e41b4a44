# The last presenter was shown in the next lecture

**Closed in 0.8.0,** which [guesses no more](../lecture-end.md#no-more-guesses).

**Found by** an independent test of halls.

**How it showed.** After `lecture end`, an outage of 1.5 s began the next lecture with a presenter who had never hung up. And an encoder that slept through the end showed the next class some 90 pictures of the last presenter.

**Cause.** A source counted as new whenever its pictures came back, and nothing was withheld once the next lecture had begun.

**Fix.** A source is as old as its presenter's call, whose age a copier passes on. An input that the encoder calls is new only after its server has hung up, started its stamps anew, or said that nobody publishes. A call from before the end is withheld in every phase of the next lecture, unless `lecture start` or an encoder's restart began that.

**Test.** `test_one_who_stays_on_after_the_end_begins_no_lecture_by_an_outage` in `operations.presenters`, and `plan.Plans.AnEncoderThatSleptThroughAnEndWithholdsTheLastPresenter`.

**What the first fix broke,** as a second independent test found. It withheld a standby's camera or still image for the whole of the next lecture, so now only a call is. And it took a server for ended only if FFmpeg gave no error, which missed RTMP's usual end and a killed SRT server (`input.CalledServer.*`).

**A call that the outage breaks.** A program that then called again began the next lecture. A call is now as old as the last if that fell silent with no goodbye under 5 minutes ago, it comes from the same address, and its timestamps have gone on by about the time between, or not at all (`test_one_whose_stream_carries_on_begins_no_lecture` in `operations.redial`).
At first any step up to that time would do, from any address, and an independent test showed a next presenter to nobody with that (`input.ABrokenCall.*`).

**A restart, and timestamps that start anew.** Both still began the next lecture, and were first called impossible to fix: such a call has the very bytes of the next presenter at the same desk. That shows only that one of the two must wait. A class that waits for a command loses minutes, and a private screen that was shown cannot be taken back.

- A copy says how old its call is, so an encoder's restart no longer makes a call new. It still does a camera or a file, as 0.6.0's manual says. A server that the encoder calls looks like a camera.
- An encoder notes the address of a call that is on after the end, also on its disk. Calls from there are left over too, until one ends with a goodbye, none has come for 5 minutes, or the lecture begins. `status` is red while a newer call is withheld.
- A sender that is killed says no goodbye, and to kill one and start the next is plain use. So the encoder sends empty datagrams to a left-over call's port. A refusal within 3 s of its last packet counts as its goodbye, since no refusal comes through an outage.
- A call that broke before the end is not noted. To end a lecture that has no source is the manual's way to say that the next call is new.

**Tests.** `plan.AStayer.*`, `plan.Plans.ASourceThatOutlastsAnEndIsLeftOverAfterARestartToo` and `operations.redial`.

**Two outputs at two addresses** (herald/05). The encoder noted the backup's address, so the first output's next call began the lecture. A direct backup now counts as from its first output's address, as a copied one did (`ingest.AnSrtCall.OfABackupIsFromItsHallsFirstAddress`). Its own port is then not probed, so its crash is now missed ([beadle/01](v06-beadle-01-03-04-next-presenter-withheld.md)). To probe it would take the crash of one output for the goodbye of both.

**Still open.** A sender that is killed and started anew looks just like the next presenter at that desk, and goes on the air. The first test of a new call killed its sender, and is back in `operations.redial` as the known issue `restarted-after-the-end`.

**Cost.** A display or a capture card that comes back no longer begins a lecture. If a presenter pulls the plug after the end, the next one at that address needs `lecture start` or a second call within the next 5 minutes.

## After a power cut

The note of the address outlasts the encoder's restart. So if the power fails while a presenter has stayed on, the next one at that address is withheld (`dark-after-a-power-cut`). 0.6.0 showed them.

No rule gets both of these right. In each the servers lose power, and come back with the same disks.

1. The desk loses power too. The next presenter starts a sender there.
2. The desk stays on, with the last presenter's screen. Its sender exits at the broken call, and a script starts it again.

Both calls come from one address, with a new port, a new socket id and new stamps. In both, the old port is closed. They may come at the same instant, since a network too takes time to come back.

| not built | why |
|---|---|
| Forget the address at a restart, or at a new boot of the host. | The second is then shown to the next class. |
| Withhold for only 5 minutes from the cut. | The same, 5 minutes later. |

The first costs a command or a second call, and the second cannot be taken back. So it stays as it is.

## A standby that was down at the end

**Found by** an independent test of halls (herald/07). The presenter had called again since the end, and the leader withheld that call. The standby came back, took it for a new presenter's, and began the lecture.

**Fix.** A heartbeat says whether its encoder knows of a stayer. One that missed the end, and has known of none itself, then withholds any call. The other begins the lecture if the call is from elsewhere. It waits up to 3 s from its start to hear that.

To revise the plan at each withheld call would also outlast the leader's loss. It was not built, since such a revision could outrank a `lecture start`.

**Test.** `plan.AStayer.IsWithheldByAnEncoderThatWasDownAtTheEndOnTheOthersWord`.

**Cost.** One tagged field, which 0.6.0 skips. If it cannot hear the other encoder, it still shows the stayer. It can also [withhold the next presenter](v06-beadle-01-03-04-next-presenter-withheld.md).

## A crash behind a relay

**Found by** the same test (herald/06), and open. The sender's host refuses a probe at once, while the relay still copies what its latency held. Bytes after a refusal mean a firewall, so the crash is missed, and the next presenter at that desk needs `lecture start` or a second call.

Two cures were reasoned through, and not built. With a second probe, a firewall that refuses them all would make any outage a crash. To allow bytes for the latency after a refusal does the same for an outage just after a call begins. Both would show a stayer to the next class.

**Test.** `server.SenderWatch.SeesACrashBehindARelaysLatency` is expected to fail.
