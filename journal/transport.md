# The transport

A browser has to get 30 frames a second over a link that loses up to 8% of its packets, with the relay in
charge of what is sent again and when. The result is WebTransport datagrams. ngtcp2 and GnuTLS do the server's
handshake, and every packet after that is written by about 700 lines of our own. The simulated viewers run on
ngtcp2 from end to end.

## Which protocol

These figures come from throw-away probes made before the project began, on a Xeon VM, mostly one run each.
The stream was 4 Mbit/s with a 250 kB key frame every 2 s. At 8% loss no more than 3.67 Mbit/s can arrive
without repair.

| option | Mbit/s at 100 ms, 8% loss | verdict |
|---|---|---|
| WebRTC data channel (usrsctp, unreliable) | 0.39 | its window takes random loss for congestion |
| WebRTC RTP with an encoded transform | not built | the page sees whole frames only, so no parity or resends of ours |
| TCP with Cubic | 0.34 | as the data channel, and frames up to 7.7 s late |
| TCP with BBR | 3.91 | 7% of frames over 500 ms late; kept as the WebSocket fallback |
| QUIC datagrams, ngtcp2 0.12.1, Cubic | 0.44 | as the data channel |
| the same with BBRv2 | 3.67 | but unpaced, and a first key frame waits 420 ms for slow start |
| ngtcp2 1.11, BBR | 0.88 | so the result would hang on the library's version |
| ngtcp2 with its window's floor lifted | 3.66 on every version | the first design |

Debian 12 packages no other QUIC library that has datagrams.

## First design: all of it in ngtcp2 (commit bc76b9a)

ngtcp2 has no way to hand over congestion control. It counts its least window in units of the largest packet,
so claiming that packets may be 2 MiB, while passing a buffer of 1,232 bytes, lifts the floor out of the way.
It worked with both browsers at the first try. It needed three workarounds, and was too slow.

- **A stall.** In 0.12.1 a packet of datagrams alone sets no probe timer, so a window lost whole stays full for
  ever. The probes sent two bytes of stream data every 32 datagrams. Sending them with each datagram once half
  the least window is in flight costs nothing until then, and also holds when the window shrinks. The client
  still does this.
- **An abort that a peer can cause.** Read in the source of 0.12.1, and the same call is in 1.11: when a client
  moves to a new address and straight back, the library starts MTU discovery and asserts both that it is
  switched on and that it is not running. The floor needed it off. The only way out was to overwrite one of
  the peer's transport parameters through a const pointer.
- **Cost.** 1,000 viewers of 8 pieces a frame filled a core with no relay behind them: a third of it in ngtcp2,
  which keeps a record of each packet in a tree. An ACK riding on the first packet of a burst made that packet
  longer than the rest, which cut each batch of 8 in two. See [relay-cost.md](relay-cost.md).

## Second design: our own 1-RTT packets (commit 6532e14)

The relay already knows what arrived, from the viewer's own feedback, and has its own pacer and rate
controller. All that QUIC must deliver reliably is SETTINGS, HANDSHAKE_DONE and one response, some 70 bytes. So
`ServerSession` remembers no packet: it repeats that greeting until it is acknowledged, and otherwise seals
datagrams. The library's connection is freed when the handshake ends.

| 1,000 viewers, `door_bench`, three runs in turn | ngtcp2 throughout | own packets |
|---|---|---|
| CPU for a packet sent | over 4.2 µs (the core was full, and feedback was dropped) | 2.8-3.0 µs |
| memory for a viewer | 88-101 kB | 24-25 kB |
| packets in a batch | 4.1 | 8.0 |
| workarounds on the server | 3 | 0 |

The price is QUIC code of our own that faces the network. What keeps it honest:

- No cryptographic primitive is ours, and there is one suite, AES-128-GCM, which every TLS 1.3 peer must have.
- The client is ngtcp2's, so each test and trial checks our packets against a separate implementation.
- Chromium 156 and Firefox 153 were run against it through opening, refusal, closing, 8% loss, outages of 1 to
  3 s, a key update every 500 packets and a change of address every 3 s. Safari was not available; it is sent
  the settings that its bug reports ask for.
- A fuzzer holds the keys and says anything.

It leaves out what a datagram session can do without: more connection ids, migration by the client (a NAT's
change of port works), stateless resets, ECN, 0-RTT, and probing a new path's MTU. The session has no
congestion control of its own. The relay's rate controller is what RFC 9221 asks for, and nothing else may
send through it.

Two mistakes on the way, both from the library still holding the 1-RTT keys during the handshake. It read a
client's ACK of a packet that it had never sent, and closed the connection: 2 joins in 500 hung. And 1.x writes
1-RTT packets before the handshake ends, which would have reused our nonces. Its cipher callbacks now refuse
to open such packets, and turn those that it writes into noise.

All the tests of `tests/quic` pass against ngtcp2 1.11.0 built from Debian 13's source, with Debian 12's GnuTLS
and nghttp3. No browser was run against that build. What differs is in `ngtcp2_versions.h`.

## The browser's own window

The wrong guess was that only the server's window mattered. A browser's stays near its least, 2.4 to 3 kB, on
a lossy link, and 30 feedback messages a second fill that within a second of an outage. It then opens only at
the next probe, whose timer doubles. The table gives how much later than the outage's end the first feedback
came, at 100 ms and 8% loss, over five or six outages each.

| | Chromium, 1 s | Chromium, 2 s | Firefox, 1 s | Firefox, 2 s |
|---|---|---|---|---|
| ngtcp2 on the server | 22-56 ms | 45-741 | 33-362 | 267-1,300 |
| the same, and the viewer slows to 10 a second in silence | 22-55 | 12-112 | 32-68 | 67-250 |
| own packets, which acknowledge bare ACKs too | 22-56 | 46-221 | 194-231 | 231-312 |

A browser with a full window can still send ACKs. Acknowledging one tells it that everything before was lost,
and the window opens a round trip after the link does. ngtcp2 never acknowledges those, and as a client it
does not track its own, so the simulated viewer gains nothing here and fares as in the first row. Going quiet
is the better cure, and is the viewer's job.

## Joining

A session opens in two round trips, because SETTINGS leave with the server's first flight. The flight and the
response each go twice while the limit on amplification allows, so no single loss on the way down costs any
time. Retry is sent only when the second packet of a hello comes without the first, which ngtcp2 cannot
buffer, or when handshakes are queueing.

At 140 ms and 8% loss each way, in two runs of 1,000 joins on virtual time, a session opened in 280 ms at the
median, 700 ms at p90 and 1.3 to 1.5 s at p99. The tail is the client's own timer after a loss on the way up,
which a server cannot shorten. That is why the viewer races a second handshake.

## How like a browser the client is

Its hello is padded to two packets, as a post-quantum key share makes a browser's. It waits for SETTINGS and
for the 200, keeps a Cubic window, and checks a pinned certificate's age and key type. Packets sent for each
frame of 8 pieces, one feedback message included:

| | 10 ms, no loss | 40 ms, 1% | 100 ms, 8% |
|---|---|---|---|
| Chromium | 2.0 | 2.1 | 3.3 |
| Firefox | 2.0 | 2.1 | 2.0 |
| the client | 2.0 | 2.1 | 2.5 |

So on the worst links it sends fewer ACKs than Chromium, which acknowledges several packets after each gap.

## Traps in the browsers

- Firefox acknowledges a large batch and then drops part of it: 13% of batches of 14, none of batches of 8.
  `UdpSocket` never makes a larger one, and a QUIC ACK is never taken for a confirmation.
- Chromium closes a session by ending its stream, and leaves the connection open.
- Firefox opens a second connection that asks for nothing. Sessions are counted, and such a connection is
  dropped after 10 s.
- A pinned certificate may last 14 days. Each lasts 13, is advertised for 5 and then serves for 5.
