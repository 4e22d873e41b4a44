# enc3/04: the guard of filter graphs refused local files

**Found by** an independent test of the fix of access/03, which caused it.

**How it showed.** `movie=a.mp4:s='v\:0'` and `movie='concat\:a.ts|b.ts'` were refused as using a network. 0.4.0 opened both.

**Cause.** The guard read every option's value as a URL, and let only the protocol `file` through.

**Fix.** It passes over `s` and `streams`, which FFmpeg never opens, and checks each part of a `concat:` by itself.

**Test.** `GraphGuard.LetsAMoviePickItsStreamsAndJoinFiles`, which also holds that a URL beside or inside either is refused.

**Cost.** None. Streams such as `v:0` must be given with the option's name, and `subfile` and `concatf` are still refused in a graph.
