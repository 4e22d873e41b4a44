# Interlaced HEVC was streamed at half its height

**Found by** an independent test with real files.

**How it showed.** A source of 640x360 was streamed as 640x180.

**Cause.** HEVC codes each field as a picture, and FFmpeg marks it as it marks two woven fields.

**Fix.** Top fields are shown at twice their height. Bottom fields are left out, since they lie half a row lower and text would tremble.

**Test.** `Fields.OfHevcHaveTheirFramesHeight`.
