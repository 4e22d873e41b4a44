# Access: tickets, passes and the admin listener

## The problem

Three needs pull against each other. Any relay must judge a student alone, because there is no directory server and a
failover has under a second. A learning platform's tokens last minutes, while a lecture lasts hours and a viewer opens
new connections all through it. And a leaked link should not be an open door.

## Which JWT library

| option | what reading or testing it showed |
|---|---|
| cpp-jwt 1.4, the first plan | Its source compares HMACs with `==`, which leaks timing; takes `aud` only as a string, where the standard allows a list; reads the system clock itself; and checks expiry before the signature, so a forgery is reported as expired. |
| libjwt 1.10.2 on GnuTLS | Debian's build has the fix for the same timing leak. It checks signatures and nothing else, so time is an argument. Chosen first. But it has no RSA-PSS and refuses any `typ` but `JWT`, so students with a valid PS256 or `at+jwt` token read that their link was damaged. |
| our own, on GnuTLS | JWT verifiers are where such mistakes are made, so it was put off. **Chosen** once libjwt refused valid tokens: about 140 lines split the text and look up the algorithm, and GnuTLS does all the cryptography. |

A token names its own algorithm, so a public key could be passed off as an HMAC secret. Secrets and public keys therefore have
separate calls, and each is false for the other's algorithms. Having the signature in hand also tells a cut link from a forged
one: only a signature of the right length is called forged. The tests sign with OpenSSL, so that the two sides share no code, and
include 600 ES256 signatures, since one in 128 has a leading zero byte.

## Expiry in mid-lecture

| option | verdict |
|---|---|
| A grace period after `exp` | A stolen 5-minute token would be good for hours, for anyone. |
| Relays tell each other who is in | State to replicate, and it is lost with the relay that just died. |
| The player refreshes its token at the platform | Needs work from every platform. |
| `/join` swaps a good ticket for a pass | No state; only someone who came in time has one. **Chosen.** |

Two traps. If a pass could be swapped for a new one, it would never end. And if passes were signed with the newest key,
retiring a leaked key would leave its passes alive, and a relay not yet reloaded would refuse them. So a pass is signed
with the key that verified its ticket. Only a platform's passes use the first signing key, since a platform rotates its keys
in mid-lecture. That made a third trap: a pass lasted as long as its token, so one made with a leaked platform secret was good for
years after the secret was retired. A ticket that outlasts the visit is now given back as it is.

## The cap on a personal ticket

A cap of one connection for each device would break failover: a player races handshakes and keeps a standby. The cap is 4
for each device, and each relay counts alone. That is weak: with 40 relays and the defaults, one leaked personal link
can seat 320 viewers. A fleet-wide count needs holders' names in the upward reports, which must stay under 256 bytes
however many viewers there are. Hashing each holder to a few relays would be exact and stateless, but fights redirects
and failover. Neither was built. The cap is a brake on sharing and no boundary: a course link has none, and no viewer can be seated past a
relay's limit.

A browser does not tell a page why a WebTransport session failed. So `/join` also reports the cap, where the player can
explain it.

## The admin listener

It is a separate port, so no mistake in routing can show it to a student. One token for everything looked simplest, until
we counted where it goes: Prometheus sends it over plain HTTP every few seconds, and it would let an eavesdropper drain
the fleet. So the token only reads. A drain needs an HMAC, under the fleet secret, of a number that the relay draws at
each start. That needs no clock, and is useless after the restart that follows a drain.

Loopback is not private either: a web page can point its own name at 127.0.0.1, or post a form there. Without a token the
`Host` header must be loopback, and every command needs a header that a form cannot send.

## What it costs

A ticket is checked once for each connection, never for a frame. In a loop of 20,000, with libjwt, CPU time was 9 µs for a connection,
17 µs for a join that signs a pass, and 57 µs for a join on an RS256 token.

`trial` always runs with tickets. To compare, a copy with the signing key taken out ran `lecture-small.json` at the same
moment, while the normal one also had all five servers' metrics scraped about once a second. Datagrams between servers
are sealed in both. The machine (32 vCPUs of AMD EPYC, Debian 12) had a load average of 70, so this shows no more than
that the difference is lost in the noise. No run broke a check.

| seed | tickets and scrapes | relay CPU s | net gap p99.9, max ms | delay p50 ms | join p99 ms |
|---|---|---|---|---|---|
| 1 | on | 19.8 | 136, 215 | 79 | 804 |
| 1 | off | 18.4 | 134, 262 | 77 | 788 |
| 2 | on | 18.3 | 131, 176 | 75 | 898 |
| 2 | off | 19.0 | 132, 221 | 79 | 979 |

## Wrong guesses

- A reload first took whatever `[access]` held. A file that had lost its keys, and listed a loopback address, passed the
  start-up rule and would have opened a relay that was still bound to a public one. A reload now cannot turn tickets off.
- `drain --id 2` went to `127.0.0.1:7402`, which on another host is another relay. It now checks who answers,
  and so does `status --id`.
- `doctor` sent an ordinary ticket of one minute, over plain HTTP to a relay with no certificate. Whoever overheard it could swap it
  for a visit. It now sends a pass.
- `doctor` could have probed the encoder with any datagram, since a wrong seal gets an answer. That would have set off
  the alarm for strangers, so the fleet port answers a sealed one-byte probe.
