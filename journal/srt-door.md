# A door before libsrt

## The problem

A presenter could not call a host's second address, and a floating address is one. libsrt 1.5.1 binds a wildcard and lets the kernel pick each answer's source, which the caller then ignores.
On loopback, a call to 127.0.0.2 shows it. Besides, a call's latency was fitted by timing a line of libsrt's log, which from 1.5.4 on is compiled out.

## Options

| option | second address | round trip | verdict |
|---|---|---|---|
| One listener for each of the host's addresses | once it has looked again, after an address floats in | no | Not built. It takes two threads for each address. |
| Check the version, and take 500 ms from 1.5.4 on | no | no | Not built. Every near presenter would pay 380 ms. |
| Hold the port ourselves, and pass packets to libsrt on loopback | yes | yes | **Chosen.** |

The door uses the fleet's own UDP socket, which answers from the address that was called, and it sees both requests of a handshake.

libsrt must tell callers apart. A socket for each caller would let a flood of forged handshakes use up descriptors, or push out a presenter who is still shaking hands. So each gets an address in 127.128.0.0/9,
on one socket, and costs two entries in a table. The table holds 65,536, and a call that libsrt is serving is never dropped from it.

The cost is one more crossing of loopback for each packet. libsrt's own log lines name the alias, and ours name the caller.
