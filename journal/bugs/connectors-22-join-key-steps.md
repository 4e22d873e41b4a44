# A saved stream began with pictures that no viewer showed

**Found by** an independent test of the inputs and captions.

**How it showed.** A standby that started late saved five pictures under the id of its join key.

**Cause.** A join key may have several temporal units. A viewer shows the last, and a player shows them all.

**Fix.** The saver decodes such a key, and writes one lossless key of its last picture in its place.

**Test.** `SavedStream.StartsWithOnlyTheLastPictureOfAJoinKey`.

**Rejected.** Other timestamps for the steps would hide them from a comparison, and not from someone who plays the file.

**Cost.** One lossless encode, on the saver's thread.
