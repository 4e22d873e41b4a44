# A pause ended on a clock that had been set back

**Found by** an independent test of pauses (sexton/01, its case `unheard`).

**How it showed.** A lone recorder took a pause while it was cut off. It restarted with a slow clock in a new epoch, and recording was turned on before it heard control. It kept and played the pause.

**Cause.** The new clock began at the note's last date, which is stored once a minute. So the pause's end, on that clock, lay before private entries of the former one.

**Fix.** All that the archive has at a start lies before the note's minute and 90 s.

- If the machine's clock is before the note's date, it is surely wrong, and the new clock begins at that bound. No date is then used twice.
- A smaller error cannot be told from a right clock until control is heard. A pause that began on a former clock now ends no earlier than it would have on that one, up to the bound.

**The same mistake elsewhere,** by reading. Relays give a restarted recorder all captions, which it dated on the new clock and judged by pauses on the former. It now dates them by the former, and they wait for control's time.

**Not built.** Starting every new clock at the bound would move right clocks too. The archive's exact last date is known only once it has been read, which a pause does not wait for.

**Cost.** After a clock was set back, dates can be up to 90 s ahead, and so can the time by which links are judged. With a smaller error, such a pause takes as many public seconds with it.

**What remains,** by reading. A note that is stored over 30 s late is no bound. A pause's end that comes from a twin is not lengthened. And see [the backlog's clock](v06-backlog-on-a-new-clock.md).

**Tests.** `Timekeeper.CoversAllThatItTook…`, `KeepsWhatItTookBeforeItsClockWasSetBack` and `DatesACaptionOfAFormerClock…`. No test follows a waiting caption through the tap.
