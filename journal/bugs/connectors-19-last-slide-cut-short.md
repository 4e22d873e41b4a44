# A silent recording's last slide was cut short, and its first stood too long

This is `connectors/19` and `client1/02`.

**Found by** an independent test of the inputs.

**How it showed.** Three slides of 5 s were shown for 4.7, 5.0 and 0.3 s. With B-frames the first stood for 15 s, and any sound waited as long.

**Cause.** The lecture ended a fixed time after the last picture began. Play started at the first time of decoding, which with B-frames is two frames before the first picture.

**Fix.** Play starts at the earliest time of showing. It ends when the last picture's length is over, or at the length in the header if that is sooner.

**Test.** `Slides.TheFirstAndTheLastStayAsLongAsTheOthers`.
