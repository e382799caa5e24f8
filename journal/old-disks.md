# Old disks on a whole minority

> Area: consensus. A whole minority of disks may be old. A marker in the host's memory lets most restarts prove that theirs is not.

**The problem.** Promise 1 says that no final block is lost while a majority survives with its disks, whatever happens to the other disks.
The first design ([forgetful-disks.md](forgetful-disks.md)) assumed that at most an eighth of the disks were old: 5 of 40. A review restored six from a backup
and forked the chain. 21 validators finalized alone; six of them then restarted on old copies and could reach only the 19 that had never seen those blocks.
`scenarios/old-backups.json` does the same, and on commit 2e989bc its check counted 68,981 violations. With seven validators, two backups were enough.

The arithmetic leaves no room. If 19 disks may be old and nobody can tell which, a validator that restarts must hear from 39. That is safe, but it would make
every crash of all processes, and any two restarts while 19 validators are dead, wait for an operator.

**Options**, weighed on paper:

| option | verdict |
|---|---|
| Keep a setting for how many disks may be old | Rejected. Its default broke the promise, and a lowered value stays in a file long after the emergency. |
| Always wait for 39 | Safe, and the fallback below. Alone, it halts the chain in ordinary events. |
| Peers remember each validator's latest boot number, and expose a disk that is older | No help in the case that matters: the peers who saw the forgotten run are the same ones who hold the forgotten blocks, and they are out of reach. |
| A hardware counter, such as a TPM's | It survives a reboot, but cannot be raised ten times a second, and many virtual machines have none. |
| **A sync marker in the host's memory** | Chosen. It costs one small write after each sync, off the voting loop. |

The marker holds the process's boot number and its count of syncs, and the disk holds the same pair. A disk that is as new as the marker has forgotten nothing, and its
validator counts as a witness at once. [consensus.md](../docs/consensus.md#which-witnesses-can-be-believed) has the rules.

**Details that mattered.**

- *The marker names the run, and not only a count.* With a count alone, a backup that caught unsynced writes could be "newer" than what a later run had promised.
- *The disk records how far it was trusted.* Otherwise two restarts in a row would launder an old disk: the second would find a marker that matches.
- *A proven validator still waits for a fence.* Raft would let it vote at once. But the fence also gives its lane a fresh epoch and tells it when it may answer clients,
  and one way of starting is easier to get right than two.
- *Empty disks do not use up the allowance of 19.* They could: a witness that is known to be empty is one fewer that may be secretly old. But several empty disks are a sign
  of a disaster in which others may be old too, so the slack stays.
- *The override is an order, not a setting.* `kestrel disk trust` speaks for one disk and one start, and is given by the one person who knows whether that disk was restored.

**What it does not cover.** A validator that moves to another host and back finds a marker and a disk that agree and are both old. So a marker lapses 15 s after it was last
written, and `kestrel disk retire` voids it at once. The price is that a validator that was stopped for longer is unproven, even on the same host.
So is one that hung for longer and was then restarted at once. An independent review noticed that, because the documents counted from the end of the process.
The code was right: a hung validator is just the kind that an operator replaces on another host.

**How it was checked.** The simulator now gives old disks to a whole minority, with and without a reboot, and cuts off those who remember. It finds both the old rule and a marker that
ignores the count of syncs, when they are planted as bugs. The scenarios' figures are in [performance.md](performance-before-0.2.md).
