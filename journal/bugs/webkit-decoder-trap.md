# The WebAssembly decoder trapped in WebKit

**Found by** `browser.devices`, once, in WebKit without WebCodecs.

**How it showed.** The page reported "Out of bounds memory access" from `Dav1d.decode`. In WebKit's own shell, `jsc`, the same bytes failed in 3 of 120 starts on a busy machine, always in the first frame.

**Cause.** It is a fault of WebKit 2.50 on x86-64 Linux. After each call, code from its first compiler runs `mov rsp, rbp` and then `sub rsp, r10`. Between the two, the caller's frame is below the stack pointer.
WebKit signals its threads whenever it has compiled a function, 214 times during one key frame. A signal between those two instructions overwrites all but the first 128 bytes of the frame.

| 30 or 40 decodes of one key frame, under a timer's signals | failed |
|---|---|
| as built | 22 of 30, and 2 of 40 at half the rate of signals |
| the lower rate, with the handler on a stack of its own | 0 of 40 |
| the higher rate, with the fix | 0 of 30 |

Some failures were wrong pictures with no error. Every module of the player was exposed. WebKit uses such signals only outside Apple's systems, as far as we know; Safari was not tried.

**Fix.** In that browser alone, the player gives each function that calls another 10 kB of unused locals before its own (`web/src/padded_frames.ts`). The signal then overwrites those.

**Test.** `dav1d.test.js` decodes in WebKit while its profiler sends the same signal, and fails without the fix. It also compares every pixel of the padded decoder with FFmpeg's. The cases of `devices.test.js` are no longer marked.

**Wrong guesses.** Our vector code, the stack's size and memory growth have no part in it. It also failed with either kind of entry into a running loop turned off, and never at any fixed moment of compiling.

**Cost.** In that browser, padding took 40 ms for the viewer and 120 ms for dav1d on a busy core, and the first 150 frames took a quarter more CPU.

**The Firefox case of the same test** failed once under load, and its message was not kept. It passed 23 of 23 runs with up to four at once on two cores. With four on one core, all 8 failed in the test's own proxy:
Node's `fetch` had received all of `dav1d.wasm` and was still unpacking it when the relay closed the idle connection. The proxy now uses `node:http`. That this was the first failure too is a guess.
At that load three runs of four still fail, by waiting over 45 s for their first 30 pictures.
