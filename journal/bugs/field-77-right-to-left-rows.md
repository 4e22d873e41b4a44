# A break turned half of an Arabic or Hebrew caption around

**Found by** an independent test with real content.

**How it showed.** A row that began with a Latin term was laid out from left to right, so that "TCP is slower than UDP" read as its opposite.

**Cause.** The browser took each row's direction from its first letter, and knew nothing of the line that it was cut from.

**Fix.** The relay finds the line's direction, from its first letter or else from most of its words, and starts a row with U+200F or U+200E only where a browser would guess otherwise. That also mends an unbroken line that starts with a Latin term. A captioner can overrule it by starting the line with either mark.

**Test.** `CaptionText.EachRowReadsInTheDirectionOfItsLine`.

**Cost.** A marked row has 3 bytes less. The relay uses libunistring, which GnuTLS loads anyway.
