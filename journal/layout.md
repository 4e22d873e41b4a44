# The layout: layers, four programs and two packages

## The problem

`src/` was 33 flat folders, and a third of it was the lab. Nothing but habit kept the servers from using the lab, and once they did.
There was one program, so every relay loaded FFmpeg, x264 and Cairo, and every relay's host had to install them.
Many types had private names that a newcomer could not guess. Two reviews found all this by reading, and `ldd` showed the rest.

## What changed for a relay

| | before | after |
|---|---|---|
| shared libraries in a running relay's `/proc/PID/maps` | 232 | 27 |
| from `holdfast relay` to its `ready` line | 131 ms | 37 ms |
| resident memory at that moment | 57 MB | 19 MB |
| the stripped program | 8.7 MB | 4.1 MB, and 1.3 MB for `holdfast` |
| its Debian package | 7.3 MB | 2.9 MB |
| packages that apt installs on an empty system, without recommendations | 282 | 87 |
| `holdfast secret`, as a short operator's command | 136 ms | 16 ms |
| `holdfast sim --help`, as a lab command | 138 ms | 150 ms |

Times are medians of 21 alternating starts on a busy machine, with a load of 24 on 32 cores. The stripped sizes and the packages are against 0.3.0's package,
and the rest against the commit before the moves. A lab command pays for one more `exec`.

## Choices

**Namespaces.** Plain namespaces would have needed a prefix on most names that cross a layer, or a using-directive in most files.
Inline namespaces (`holdfast::inline core`) give each layer its own symbols, and changed only the first and last line of each file. They do not
limit who sees what, so the build does that. I had hoped to delete `tools/unique_types.py`. It stays, because two files of one layer can still define
a type of the same name, and the program then links and is wrong.

**Who may use whom.** Each library already had an include root of its own, so a header that is not linked does not compile. `cmake/layers.cmake` adds
the rule for links, and follows them through other libraries. That matters for the relay: `service` may use `media`, so only the whole chain shows that a relay links a codec.

**One command, four programs.** A shared library opened at run time would have kept one file, but needs exported symbols and position-independent
cores. New command names would have broken every unit and script. So `holdfast` calls `exec` on the program beside it, and the process keeps its id and arguments.
The cost is that `build/holdfast` can no longer be copied alone.

**Two whole packages.** Debian's habit is for the large package to depend on the small one. Then 0.3.0's `apt install ./holdfast_*.deb` would fail for lack
of a second file. So each package is whole and replaces the other. Both own `/etc/holdfast`, so purging one leaves the config if the other is installed.
That was not enough, and [no purge deletes the config now](bugs/k08-purge-deletes-config.md).

**What is not in the lab.** The synthetic codec is in `media`, since an encoder with no input sends it and the manual relies on that. The reader of scenarios
stays in the lab, so `holdfast encoder --scenario` runs in `holdfast-lab`. The 40 lines of the drifting clock, and the records, stay in the servers:
a trial should run the relay that ships, and not a copy with hooks.

## What I had wrong

- I took the relay's tie to FFmpeg for an accident of linking. But a relay can copy the presenter's SRT stream to both encoders, and it parsed the URL and dialled through FFmpeg.
  That part now calls libsrt, in `transport/srt`.
- The test of the manual asked for the status straight after it started the encoder. It had passed only because `holdfast status` took as long to load as the encoder did. It now waits for the encoder's `ready` line.

## Libraries

| job | option | result |
|---|---|---|
| percent-decoding | Boost.URL, linked statically | Used. |
| splitting a query | Boost.URL | Not used. It refuses a whole query for one broken escape or one character that browsers send bare, and a ticket beside it must still count. |
| `srt://` URLs | Boost.URL | Not used. OBS and FFmpeg do not follow RFC 3986 here, and both ends must read a passphrase alike. |
| JWKS | cjose, jose or rhonabwy | Not used. I read their dependencies and built none. Each brings a second JSON parser and at least two shared libraries, to replace 15 lines that hand two numbers to GnuTLS. |

## How the move was checked

A script made the moves and renames, and was rehearsed on copies while others went on working. `sim` wrote byte-identical JSON reports before and after it, on `lecture-small`,
on `rough-day` and `faults` with fewer viewers, and on the cases `lost-term`, `even-split` and `reload-in-full-fleet`.

Older journal entries keep the older names:

| before | after |
|---|---|
| `door/`, Door, Lane, Letter | `transport/endpoint/`, QuicEndpoint, EndpointShard, Notification |
| Entrance, Doorman, Thinner | RequestRouter, TicketVerifier, FrameDropper |
| roll call, RollCaller, RollKeeper, RelayCall | heartbeat, HeartbeatSender, HeartbeatCollector, RelayHeartbeat |
| Bulletin, Vacancy, KeyClaim | StreamStatus, CapacityOffer, VoteRequest |
| the message Standby, a hello's `standby` | WaitAck, `waits` |
| a relay's Audience, Hall, Claims | ViewerConnections, SeatContext, Reservations |
| Stakes, Leaps, chase | RepairPriority, RateJumps, chain of redirects |
| `codec/` | `core/source/` and `media/synthetic/` |
| Spectator, Onlooker, Crew, PortClaim | LabViewer, Observer, ThreadPool, PortLock |
