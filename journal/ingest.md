# One port for all presenters

## The problem

A presenter called one stream's encoder or relay, with a passphrase that every lecturer of that hall knew. One who came early entered the lecture before theirs. And a pool's encoders have no fixed address.

## Where calls come in

| option | verdict |
|---|---|
| At each agent | Not built. An upgrade of the agent would drop calls, and a lost pool host would take sources with it. |
| At the relays, as `relay.input` | Not built, for the same reason: relays are upgraded under live lectures. |
| **A process of its own** | It changes seldom, and needs only the bulletin. |

SRT's stream id names the lecture, and the passphrase for that call is a keyed hash of the id. So the host needs no list of keys, and can take the call of a lecture that it has not yet heard of. That is how an early presenter waits.
The encoders ask for the same key, so a copy that reaches a port which another lecture now has is refused.

## A restart

A killed process sends no goodbye, and FFmpeg took 5.1 s to give up. A shutdown packet needs the id of the caller's socket, which is in none of the caller's own packets. But it is in each that [the door](srt-door.md) passes back,
so the host keeps those ids in a file. FFmpeg now ends 0.1 s after the next process has started.

The encoders would still have waited 3 s on the dead process's silent copy. A shorter wait would let a second presenter in whenever a screen with no sound rests. So a copy names its host and that host's life, and a later life ends the earlier one's copy at once.

## RTMP and WHIP

MediaMTX took them both, until RTMP got [a door of our own](rtmp-door.md). It asks the ingest process about every request, and that reads each published path back by SRT on loopback. From there on it is an SRT call's code.
By default MediaMTX listens on every protocol for everyone, so the ingest process writes its whole configuration, and does not start it unless a port is set.

We weighed its `runOnReady` hook, with an FFmpeg for each call. That puts a key on a command line, and cannot hang up on a presenter at the lecture's end. Its API can, and polling that five times a second also needs no state to be kept in step.

Its MPEG-TS output has no AV1 or VP9, so such a caller is hung up on, and the log says why.

## What is not built

A sender with two outputs. Two calls of one lecture are now two presenters, and the second is turned away.
That was built later, with [the presenter's page](presenters-page.md).

## Limits and figures

- A lecture that has begun shows no newcomer for 1.5 s after an encoder starts. The order of presenters goes by the ingest hosts' clocks, and **Take over** displaces only whoever was on when it was pressed.
- The page codes a picture of over 4.7 MB again, coarser, and sends fewer pictures beyond 38 Mbit/s to each host.
- The encoders also turn from an output that loses packets, if the other has lost none for 5 s.
- A call by WHIP is asked for a key only when an encoder joins it or has missed something. One whose machine has not been heard for 5 s is dropped.
- A host takes one call for each 8 tasks and files that it may have, and four for one lecture or room. A room's call needs twice as many. Six calls of 20 Mbit/s took half a core, and a twelfth of one in the busiest thread.

On loopback, `web/tests/presenter.test.js` and `bench/browser/restarts.mjs` gave these gaps, before second outputs rested.

| the presenter has | the picture stands for |
|---|---|
| the page, and loses one of two hosts | 49 to 104 ms |
| two outputs, and loses one | 100 to 172 ms |
| the page, and its only host restarts | 0.7 to 0.8 s |
| one SRT output, and its host restarts | 0.4 to 0.5 s |
| one RTMP output, and its host restarts | 0.6 to 0.8 s |
