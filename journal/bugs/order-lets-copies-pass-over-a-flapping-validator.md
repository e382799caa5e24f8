# One order let copies that took none undo the final blocks of a validator

> Area: finality.

**Found by** an independent test of [a cure for a wait](known-one-down-and-one-empty-of-six.md): `epochs/order-lets-copies-pass-over-a-flapping-validator`. No release had it.

**How it showed.** Of six validators three were on backups, and two were sure but far behind. The sixth had the final blocks, on a thin link that flapped. One backup took an order while a laggard was absent.
When that returned, four validators elected a short log, and about 150 locked partial blocks were undone.

**Cause.** That cure counted empty disks as unproven ones if half of the validators were sure. The order made that half, although its validator was warning that it must keep more. The other two copies, which call themselves empty, then counted.

**Fix.** The cure is undone. Leaving such a witness out of the half mended this script, but not [another](copy-and-moved-disk-resume-past-a-read-node.md).

**Cost.** The wait that it cured is back. No format has changed.

**Tests.** The script, also with `MODE=down`, and `TestAnOrderLetsNoEmptyDiskHelpToPassOverAValidator` in `internal/protocol/consensus`.

**Still open.** If half of the disks are old but pass for rebooted ones, all but one of an even committee go on without any order. They hold and hear the same as after a reboot with one host down, which must not halt the chain.
That is more than promise 1 covers, and is [a known issue](../../docs/known-issues.md#finality): `TestKnownIssueHalfOfTheDisksAreOldAndPassForCurrent`.
