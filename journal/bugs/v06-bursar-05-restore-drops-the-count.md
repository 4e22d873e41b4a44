# Restored recordings let old links into a hall's new lectures

**Found by** an independent test of backups (bursar/05).

**How it showed.** A hall lost every disk, and got its first recording back from a backup. A link for its old second lecture opened the new second one, live and recorded. With no restore it was refused.

**Cause.** The recorder skips the ids of the recordings that it has, with a plan that lacked [the time of the new count](v06-k35-new-count.md). That plan has the later id, so all servers took it.

**Fix.** The plan keeps the fleet's count, if the recorder has heard the fleet. Otherwise it has the recorder's own, if the last skipped recording is of an older count. A fleet that has kept its state has that older one, which wins.

**Test.** `test_a_link_for_one_lecture_opens_none_of_a_count_that_goes_on_from_restored_recordings` in `operations.hall_doors`.

**Cost.** If such a recorder starts long after the fleet that lost its disks, links by id that were made between the two starts are refused.

## What is open

`undated-restore`: a hall that began under 0.6.0 has no dated count, and nor have its recordings. The same test's second half is expected to fail.

To date the plan there too was rejected, by reading. If only the recorder's host has been replaced, its dated plan would beat the fleet's undated one of the same id. The fleet would forget that the last presenter must not begin the next lecture, and refuse good links.
Dating it on hearing a relay that is behind does the same if that relay was on the replaced host. Plans could rank one that follows a real end above one that skips, which was not tried.
