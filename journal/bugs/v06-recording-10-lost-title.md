# A recording that was fetched back had no title

An independent test of the recorders found it.

**How it showed.** After a wrong `keep_days` its title stayed empty.

**Cause.** A title was learned only before the end.

**Fix.** An empty one is always replaced.

**Tests.** `Restore.AfterAWrongKeepDaysBringsTheTitleBack`.
