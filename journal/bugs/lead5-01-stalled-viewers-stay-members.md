# Viewers that stalled together stayed members for up to 2.5 s

**Found by** an independent test of the fixes, on real processes. Most members of a relay got nothing, and under a second later fell silent too. They held the fleet's common frame back for 2.4 s.

**Cause.** The fix for [a relay that is cut from its viewers](k31-left-out.md) let silent members stay for 1.5 s from their last word, though that word had shown them stalled.

**Fix.** The time runs from the last word that confirmed a newer frame, and ends sooner for one that trailed by over 200 ms then. No declaration counts them meanwhile, as before.

**Cost.** On a real relay they are now let go after 1.51 to 1.56 s. Viewers that a cut of about 1.3 s only hides from their relay have a little less slack.

**Tests.** `SilentMembers.ThatHadStalledBeforeStayNoLongerThanOthers` and `ThatTrailedAtTheirLastProgressStayNoLongerForIt`.
