# Wrong clocks and reboots on real processes

> Area: testing. Wrong clocks and rebooted hosts in `bench`, and why a wrong clock excuses nothing.

A review found that clocks which were two minutes ahead for four seconds halted the chain for two minutes, and that six old
backups could fork it. `kestrel bench` could show neither a wrong clock nor the difference between a restarted process and a rebooted host.

## Setting a clock wrong

| option | why, or why not |
|---|---|
| Linux time namespaces | They shift only the monotonic and boot clocks, which are the ones that must stay right. |
| `libfaketime` | Go reads the clock without the C library, so preloading has no effect. |
| **an offset in the file that already describes the emulated network** | Chosen. The devnet writes it and nodes map it, so it changes at once, and holds for a new process from its first reading. |

The first two were ruled out by how they work, and not tried. The price of the third is that it reaches only code that asks
`daemon.Settings.Now`. So a test in `internal/boundaries_test.go` looks for other readings of the wall clock. It found five: two that
compare an expiry with the time of day, and three that timed the probation for bad signatures, where a clock that was set back would have lengthened it.

## What the checkers excuse

Both checkers excused an early `expired` while most clocks were ahead, and `kestrel check` also drops, refusals and halts around a jump.
That described what the nodes did, and not what a shop needs. They now excuse nothing for a wrong clock.

## Faults at the same instant

Each fault runs on its own goroutine and timer. One queue for all of them would give a total order, but then a slow step, such as
restarting a hundred read nodes, would delay every unrelated fault, and a fault that waits for a partial block could wait for a restart that is queued behind it.
So only faults that share an instant wait for each other: an end comes before a beginning, and faults that begin together are all in force before one ends.

## What the scenarios showed before the fixes

One run each, with 40 validators and `--regions` on a shared 32-core machine, while chain time still followed the wall clocks and a restart allowed for five old disks.

| scenario | result |
|---|---|
| `old-backups` | a fork: 92,363 violations, and 3,848 of 175,000 purchases dropped |
| `old-backups-rebooted` | the blocks fetched from the validators did not form one chain (partial block 96 followed 93), so the check failed without a count |
| `clock-jump` | a halt from which the run never recovered: 255,441 of 300,000 purchases refused, and 265,953 violations |
