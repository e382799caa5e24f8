# The default reserve overlooked ordinary limits on a unit's memory

> Area: halts.

**Found by** an independent test of hosts and settings.

**How it showed.** An idle read node touched 2,075 MiB in a unit with room for 1,024: by `MemoryMax` under version 1 of control groups, by `MemoryHigh`, or in a slice that others had nearly filled.

**Cause.** It read version 1 only at the mount's root, never read `memory.high`, and took a group's limit for what is free.

**Fix.** In either version, each group from the process's own upwards allows its limit less what it uses, without the cache of files. The limits on address space and data count too. `procfs` reads what is under /proc. The node now takes 418 MiB there.

**Cost.** An explicit `reserve-memory` above a hard limit that used to be overlooked now stops the start, as it did for `memory.max`.

**Test.** `TestTheTightestLimitOnTheProcessCounts`.
