# A late key still halted the chain if the validator was restarted for it

> Area: halts.

**Found by** an independent test of the epochs: `epochs/late-key-and-restart-halts`.

**How it showed.** One validator of three had crashed. Another lacked its new key for half a second, and its operator stopped it, put the key in place and started it. Nothing was final after that.

**Cause.** A gap in [an earlier fix](late-key-then-crash-halts.md). The deadline for the key lived only in the process, so the next one distrusted its disk.

**Fix.** The deadline is saved, in chain time, and a process whose disk is proven honours it.

A validator that was stopped or cut off when the epoch began had no deadline. That was [fixed later](known-key-changed-during-a-stop.md).

**Cost.** Format: the Raft row has eight more bytes while a key is awaited, and an earlier build cannot read it then.

**Test.** `TestALateKeyIsForgivenAcrossARestart` in `internal/protocol/consensus`.
