# The transport

A browser has to get 30 frames a second over a link that loses up to 8% of its packets, with the relay in
charge of what is sent again and when. The result is WebTransport datagrams. ngtcp2 and GnuTLS do the server's
handshake, and every packet after that is written by about 1,500 lines of our own. The simulated viewers run on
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

It leaves out what a datagram session can do without: more connection ids of its own, migration by the client (a NAT's
change of address works), ECN, 0-RTT, and packets over 1,232 bytes. The session has no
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

The extra copies are not in ngtcp2's count, so the server keeps its own, and at first kept it for the whole
handshake. That was harmless with a pinned certificate, which fits one packet. An authority's chain takes three.
A client that has the first sends only short probes, which never earned room to resend the rest. The count now
ends when a packet bears the server's own connection id, or a Retry token.

| time to open, in ms: 1,000 joins on virtual time, 140 ms, 8% loss each way | p50 | p90 | p99 | worst |
|---|---|---|---|---|
| a pinned certificate | 280 | 700 | 1,540 | 3,570 |
| a chain, counted to the end | 280 | 770 | 1,662 | at least 3 never opened |
| a chain, counted until the address is proved | 280 | 770 | 1,460 | 3,010 |

The tail is the client's own timer after a loss on the way up, which a server cannot shorten. That is why the
viewer races a second handshake.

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

## Assumptions that were checked

| assumption | source | verdict |
|---|---|---|
| The limit on amplification may last the whole handshake | RFC 9000, 8.1; joins with a chain | wrong, and fixed: see [Joining](#joining) |
| A packet is read once | RFC 9000, 12.3 | wrong if it also held stream data out of order; fixed |
| The kernel takes any batch of 1,232-byte packets | `udp_send_skb()`; RFC 9000, 14.2.1 | wrong once ICMP has claimed a narrow path; sockets now ignore such claims |
| Beast's `header_limit` bounds a request | `basic_parser.ipp` of 1.81 | wrong: 400 kB sent in pieces got a 200; the link now counts |
| A refusal arrives if the socket is closed after it | RFC 9112, 9.6 | wrong while the client is still sending; the server now reads on for 2 to 3 s |
| A TLS handshake costs about a millisecond | `openssl pkeyutl -derive` | the client chooses the group, and ffdhe8192 takes 0.1 s; three curves are left |
| Packet numbers of 2 or 4 bytes are enough | RFC 9000, 17.1 | holds against ngtcp2, past a wrap and a gap of 100,000 |
| A key lasts a whole day's session | RFC 9001, 6.6 | holds: it is replaced at 2^22 packets, and never used past 2^23 |
| Flow control need never move | RFC 9000, 4.1; RFC 9221, 5.3 | holds: datagrams are outside it, and each window is 1 GiB |
| `SO_RCVBUF` gives 4 MiB | socket(7) | only up to `net.core.rmem_max`, which the package raises |

## Where it departed from the standards

Today's browsers were content with all of these, which is why no test had found them. Each now has a test in `tests/quic`.

| it used to | source | now |
|---|---|---|
| offer draft 15, which promises RESET_STREAM_AT, and answer that draft's `webtransport-h3` with 404 | draft-ietf-webtrans-http3-15, 3.1 and 3.2 | the setting is gone, and both names are taken. Offering it again needs a newer ngtcp2 |
| keep the stream on the old address until the new one answered | RFC 9000, 9.3 | a new port of the same host gets it at once; see below |
| send a short challenge, and none to the old address | 8.2.1, 9.3.3 | padded, at once or as a second test; the old address is challenged; after 3 s with no answer the stream goes back |
| ignore Retire Prior To | 5.1.2, 19.15 | it changes id, and the greeting carries the retirement until acknowledged |
| ignore the client's packet size, datagram size and idle timeout | 18.2, 10.1; RFC 9221, 3 | all are kept to. A client that cannot take a full piece gets 400, and so turns to WebSocket at once |
| never read the client's SETTINGS | RFC 9297, 2.1.1; RFC 9114, 6.2.1 | no datagram goes before they allow it |
| offer four request streams and answer one | RFC 9114, 4.1 | it offers one |
| drop the old key at an update | RFC 9001, 6.5 | it is kept for stragglers |
| read only an ACK's first run | RFC 9000, 19.3 | it reads all |
| ignore the capsule that closes a session | the draft | it ends the session |
| forget a connection as it closed | RFC 9000, 10.2 and 10.3 | it repeats the close for 3 s, and then answers with a stateless reset |

Three choices there are deliberate.

- **A new host still waits a round trip.** Until it answers, it may be sent three times what it has sent. One feedback message earns
  about 250 bytes, which is a challenge and an ACK but no piece. So those go to the new host, and the stream stays where it was, which
  also defeats a forged move. A new port has no such limit here, because its host has been proved and nobody else can be flooded.
  The simulator treats every change of address as a new host, which is the worse case.
- **The response does not wait for the client's SETTINGS,** though the draft says that it should, so that a server can pick a version.
  All versions are served alike here. If the SETTINGS are lost, they are sent again while the response travels.
- **The key of stateless resets lasts as long as the process.** One that outlived a restart would have to differ between relays and stay
  secret, and a viewer is on its spare long before a relay has restarted.

## What handshakes may take

The first gate let 500 handshakes a second through, on the guess that each costs half a millisecond. GnuTLS signs in 0.05 ms with
P-256, 1.1 ms with RSA-2048 and 5.9 ms with RSA-4096, so with the last that was three cores' work on the thread that sends the picture.
The gate now reads the thread's CPU clock around each packet of a hello, and rests for twice what it took. Counting only first packets
would not do: the signature is made at a hello's second packet, which used to bypass the gate. The fixed limit rose to 1,000 a second,
since every viewer also has a spare connection. A queue is now crowded when its oldest has waited a second, and not only by its length,
which a slow key would never reach.

## The HTTPS port

`bench/door/http_cost.py` finds new connections to be the limit: about 310 a second, where an open one answers
over 25,000 requests. Spacing them by the thread's measured work, in place of a fixed 3 ms, was tried on a busy
machine and gave 310 to 450 a second, since a handshake there cost 0.8 to 1.2 ms. It was not kept. A fixed gap was wrong
for RSA, though, so the key is timed once when it is loaded, and the gap is three times a handshake with it. Freeing the
buffer after each answer took an idle connection from 235 kB to 95.
