# A kill during a start's first sync made a current disk unproven

> Area: halts.

**Found by** an independent test of the disks: `disks/kill-in-first-sync-loses-proof`.

**How it showed.** A validator that a bare majority needed was killed while it started. Every later start said that it could not show its disk to be current, and the chain waited.

**Cause.** A start writes its boot number to the disk, and then to the marker. A kill between the two left them with different numbers.

**Fix.** The Raft row also keeps the marker that proved it at this start. A process that has written no marker has promised nothing, so that marker still proves the disk.

**Cost.** Format: the Raft row is longer.

**Test.** `TestAKillBeforeTheFirstMarkerLeavesTheDiskProven`, in `internal/protocol/consensus/trust_test.go`.
