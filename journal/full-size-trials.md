# The campus and the town hall on one machine

**The question.** Do `dense-campus.json`, `town-hall.json` and `three-hosts.json` hold in `trial` on 32 cores that do nothing else, and if not, which process runs out of what?
And where does a relay of `lecture.json` spend its time on such a machine, where it costs twice what a full one does? No smaller machine can run them.
