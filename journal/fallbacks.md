# When a fast path is refused, and when HTTP/3 is asked for a page

## UDP

A relay refused to start if the kernel did not know `UDP_GRO`, or could not steer a port between threads. It gave up segments only at `EIO`, and lost that batch. Any other error, such as the `EINVAL` of a
socket with no checksums, lost every batch for ever. A kernel before 4.18 ignores a segment's size, and would have sent eight packets as one.

Listing the errors was the old design, and the list was short by at least one. Now the packets of any refused batch are tried alone, unless the queue was full. If they pass, segments are off for that socket. If they do not,
the fault was not in the segments, so one bad peer cannot slow the rest. With no steering the relay keeps to one socket and one thread for QUIC.

The tests make the real kernel refuse, by `SO_NO_CHECK` and by a seccomp filter. A card that takes a batch and silently spoils it cannot be seen from here.

## HTTP/3

A relay speaks just enough HTTP/3 for WebTransport, on the page's own port number. An `Alt-Svc` header or an HTTPS record in DNS can send a browser there for the page. The relay meant to answer 404, and Chromium in fact showed
`ERR_CONNECTION_CLOSED`, since its request's end closed the connection with no error.

| option | verdict |
|---|---|
| Serve the page over HTTP/3 | Not built. The relay's QUIC has no streams to speak of, and no congestion control for them. |
| Answer 421 | Not built. A client is offered one request stream, so its other requests would wait on that connection. |
| Close with `H3_VERSION_FALLBACK` | **Chosen.** RFC 9114 has it for this. Chromium asks again over TCP, and still watches by WebTransport. |

Only Chromium was run, and only by `Alt-Svc`.
