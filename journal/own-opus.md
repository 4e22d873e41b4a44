# The player's own Opus decoder

**The problem.** In a browser with no `AudioDecoder`, one lost packet of speech ended the sound until a reload, under "Live". The player concealed a loss with a packet of one byte, and the build of libopus
in the npm package ogv did not survive that in hybrid mode. Every test used a tone, which Opus codes in another mode.

| option | verdict |
|---|---|
| Keep that build, and play silence for a loss | It has no call for concealment, so each loss would click. Not built. |
| Another built decoder from npm | We would again depend on somebody's short names of imports. Not built. |
| libopus 1.3.1, from Debian 12's source | It needs no second release of Debian, but is from 2019. |
| **libopus 1.5.2, from Debian 13's source** | It is built as dav1d is, behind 40 lines of our own, and a loss is given to it as a loss. |

The new module has 147 kB, where ogv's had 154. It decodes one channel, as the encoder codes.

**Test.** `browser.speech` feeds synthetic speech with losses and an outage of 1 s to five decoders: Chromium's, Firefox's, and ours in those two and in WebKit. It asserts that the packets before the losses are hybrid.
The browsers' own decoders survive the packet of one byte, so they still get it: WebCodecs has no other way to be told of a loss. A last case listens to a running fleet through outages.
