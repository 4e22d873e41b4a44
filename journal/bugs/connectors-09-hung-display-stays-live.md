# A display that hung stayed live, and the encoder could not be stopped

**Found by** an independent test of the inputs.

**How it showed.** With the X server stopped, students were told "live" for as long as it lasted, and SIGTERM did nothing.

**Cause.** FFmpeg's devices block in their own libraries, and never ask the interrupt callback. The same is true of cameras and of PulseAudio.

**Fix.** Every call to a device runs on a `DeviceThread`. After 1 s the source is disconnected. After 10 s, or half a second if the encoder is stopping, the call is left behind and the device is opened again. At most 16 calls are left behind at once.

**Test.** `X11.ADisplayThatHangsIsDisconnectedUntilItAnswersAndDoesNotHoldUpClosing`.
