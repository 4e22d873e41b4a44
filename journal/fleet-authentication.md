# Fleet authentication

## The problem

Servers talk in bare UDP datagrams. Anyone who can send one to a fleet port could feed frames to 3,000 students, join as
a relay and so watch with no ticket, or report holdings that no viewer has. The cure had to fit three limits:

- 52 bytes, which is what a message of 1,180 bytes leaves of an IPv6 path of 1,280;
- no handshake, since a relay must be back within its 1.5 s lease, and the cores already have a handshake of their own;
- no tie to addresses, since servers may stand behind NAT.

## Options

One full datagram, best of 7 rounds on one core of an AMD EPYC VM, GnuTLS 3.7.9
(`ninja -C build seal_bench && build/seal_bench`):

| seal | envelope | to seal | verdict |
|---|---|---|---|
| AES-256-GCM, one key, random 96-bit nonces | 28 B | 674 ns | the first plan; unsafe over time, see below |
| ChaCha20-Poly1305, the same | 28 B | 4,902 ns | the same flaw, and slow in this GnuTLS |
| AES-256-SIV, random nonces | 32 B | 2,455 ns | safe, at 6 times the cost |
| **AES-256-GCM, a key for each sender, counted nonces** | 33 B | **401 ns** | chosen; 383 ns to open |
| DTLS or QUIC for each pair of servers | | not built | a handshake and a state machine for each link, and a CA to run |

Random nonces looked like the simple answer, until the sum was done. One key should not seal more than 2^32 messages
under random 96-bit nonces. An encoder that sends 6 Mbit/s to 40 relays seals about 25,000 a second, and gets there in
48 hours of lectures; a fleet secret is kept for years. One repeated nonce gives away GCM's authentication key.

So each server draws a 96-bit salt when it starts, and again after 2^26 messages. Its key is HMAC-SHA256 of the salt under
the secret, and it counts its nonces. The salt travels in each datagram, so a receiver needs no state to open one, and a
restart needs no disk. This turned out to be the fastest too, because drawing a nonce costs two thirds of what encrypting
the datagram does.

A receiver remembers a sender's key only after a datagram has opened, so strangers cannot fill the table. Refusing a
stranger's datagram costs 895 ns, since it has to derive a key first.

## A wrong secret must be named at both ends

To a relay with the wrong secret the encoder is simply silent, which looks like a firewall. An unsealed "wrong secret"
reply would need a second format, and could be used to reflect traffic. Instead the encoder answers with an empty sealed
datagram. The relay cannot open it, and logs `wrong fleet secret` by the same code that the encoder ran. An empty datagram
is never answered, the answer is smaller than its cause, and at most 8 peers in 10 s get a line or an answer.

## What it does not do

- **Replays opened,** at first, since the cores cope with duplicates anyway. [They no longer do](bugs/k26-replayed-datagrams.md).
- **No forward secrecy, and no identity for each server.** Whoever holds the secret can read a recorded lecture, and can
  speak as any server.
- **One secret at a time.** Changing it takes a restart of the fleet.
