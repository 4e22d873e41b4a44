# A relative input did not start from the config file's folder

**Found by** an independent test of the operator's tools.

**How it showed.** With `input = "back-soon.png"` beside the config, the encoder exited under systemd, and elsewhere streamed another file of that name.

**Cause.** An input may be a URL or a device, so its key was not marked as a path.

**Fix.** `input` and `audio_input` in the file start from its folder, unless they are `-` or `demo`, or have a colon and name no file there.

**Test.** `InputPath.ARelativeOneStartsFromTheConfigFilesFolder`.
