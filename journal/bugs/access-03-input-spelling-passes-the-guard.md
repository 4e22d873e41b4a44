# Another spelling of an input's URL let anyone present

This is `access/03` and its twins `connectors/14` and `client1/11`.

**Found by** independent tests of access and of the inputs.

**How it showed.** `udp:127.0.0.1:9000` listened on every address, `srt:0.0.0.0:9000?mode=listener` ignored the passphrase, and `srtp://` and `async:tcp://` were not looked at.
A sender on another host went live.

**Cause.** The guard listed what it refused, and only among texts with `://`. FFmpeg takes a URL with one slash or none, and knows about 35 protocols.

**Fix.** `input_place.cpp` has a table of the schemes that are allowed. A URL gets its two slashes first, and then one check. Each row also names the protocols that FFmpeg may use
underneath, as its `protocol_whitelist`. Reading FFmpeg's source for the same kind showed five more ways in, and all are closed:

- `udp://127.0.0.1:9000?localaddr=0.0.0.0` overrode the address that had been checked.
- An SDP file from a web server, or sent to a TCP listener, made FFmpeg listen for RTP on every address.
- `srt://0.0.0.0:9000?mode=rendezvous` needed no passphrase.
- RTSP took its media on UDP ports from any sender. It now prefers TCP, and over UDP hears only the ports that the server has named.
- `https://localhost/x?listen=1` counted as a listener, and so its certificate was not verified.

**Tests.** `InputSpelling.*`, `Guard.AWebServerCannotMakeTheEncoderListen`, `Guard.FilesMayBeJoinedButNotWithAListener`, and two more cases in `InputPlace.ALabelHoldsNoSecretEvenIfTheUrlIsMistyped`.

**Cost.** Rare schemes, such as `sftp://`, `srtp://`, `sctp://`, `zmq:` and `async:`, must now be piped in.

**Filter graphs.** The `movie` filter in a `lavfi:` graph opens its own input, and FFmpeg 5.1 passes it no list of protocols. So `graph_guard.cpp` reads the graph first, with FFmpeg's own tokenizer.
A filter that opens something may name only a file, and `zmq`, which listens for commands, is refused. The test is `InputSpelling.NoFilterOfAGraphUsesANetwork`.
The cost is that a network's stream can no longer be filtered in the encoder, and must be piped in. The filters are a list, which a later FFmpeg may outgrow.
