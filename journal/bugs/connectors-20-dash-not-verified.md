# DASH played from a server with a bad certificate

**Found by** an independent test of the inputs.

**How it showed.** `https://HOST/manifest` played its segments from a server with a self-signed certificate for another name.

**Cause.** DASH was refused by the ending `.mpd`, but FFmpeg knows it by its content. Its demuxer opens segments without the callback that turns verification on. So does the demuxer of `ffconcat` lists.

**Fix.** An `https://` input has a `format_whitelist` of formats that are self-contained, and HLS. FFmpeg checks it before it reads the header, so no segment is fetched. The check of the name is gone.

**Test.** `Guard.OverHttpsAFormatWhosePartsAreNotVerifiedIsRefusedUnderAnyName`.

**Cost.** A rare format over HTTPS must be downloaded, or piped in.
