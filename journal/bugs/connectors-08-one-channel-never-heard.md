# One channel of a 3, 6, 7 or 8 channel input was never heard

**Found by** an independent test of the inputs.

**How it showed.** A microphone on a mixing desk's fourth input gave pure silence.

**Cause.** FFmpeg guesses loudspeakers for channels that name none, and leaves the subwoofer out of a mix. It also leaves out those overhead.

**Fix.** Channels are mixed by place only if all have usual, stated places, and the subwoofer's is then mixed in. Any others are mixed evenly.

**Test.** `Channels.EachIsHeard`, which tries each channel of eight layouts.

**Cost.** A film in 5.1 is about 2 dB quieter.
