# One failed read at a start set sound data aside

> Area: storage.

**Found by** an independent test of disks: `disks/read-error-taken-for-damage`.

**How it showed.** After one I/O error in a volume, a validator called its folder damaged and started empty. With two of three, the chain stayed halted.

**Cause.** Loading the log wrapped every error in `ErrCorrupt`, also those of the store.

**Fix.** Only bytes that do not decode, or have the wrong hash, are damage. After any other error the node exits, and its next start tries again.

**Cost.** None.

**Test.** `TestAFailedReadAtAStartIsNotDamage` in `internal/protocol/consensus`.
