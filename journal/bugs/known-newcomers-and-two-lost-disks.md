# Newcomers that have never voted count as lost disks

**Still open.** A cure was tried, and taken out again.

**Found by** the project's own reviews, and shown on real processes by `epochs/known-newcomers-and-two-lost-disks`.

**How it shows.** Four validators become seven, and two lose their disks before the newcomers have voted. All seven are in touch, and wait for their operators.

**Cause.** A newcomer's empty disk looks like that of a validator which has voted and lost it, so five of seven seem lost.

**What was tried** (e9a3a82). Validators that remembered the epoch from its start said whether they had seen a newcomer vote. If enough had not, and everybody answered, the chain went on. That [undid final payments](watcher-carries-on-old-epoch.md), which is worse than the wait.
