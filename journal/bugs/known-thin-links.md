# Thin links drop accepted payments, and make verdicts late

**Still open.**

**Found by** the project's own runs on separate hosts, and shown on one machine by `history/known-thin-links`.

**How it shows.** Links suddenly shrink under load. In the script's latest run 185 accepted payments were dropped, and verdicts took up to 3.2 s.

**Cause.** Lanes have accepted payments at the old rate by the time that any delay can be seen, and those miss their blocks.

**What was tried.** [Congestion control](../congestion-window.md) and [a window on each lane](burst-accepted-and-dropped.md) are in place, and do not end it. Letting an overdue block name only what a majority holds did not help, and was left out.

**Test.** The script, and `TestKnownIssuePromisesOnFullLinksAndMachines`. Both are expected to fail.
