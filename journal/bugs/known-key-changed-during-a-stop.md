# A key that was changed during a short stop halted the chain

> Area: halts.

**Found by** an independent test of the epochs, and shown by `epochs/known-key-changed-during-a-stop`.

**How it showed.** One validator of three was stopped for a second, in which its key was changed. It started with the new key while another had crashed, and nothing was final after that.

**Cause.** A [late key](late-key-then-crash-halts.md) was forgiven only from a deadline that the validator set on seeing the new epoch begin. One that was stopped or cut off had none.

**Fix.** The deadline always exists. It is 15 s after a majority last showed that the epoch had not ended, and is saved with each vote. Any key that is loaded by then leaves the disk proven.
Unless the key came before the epoch's end, the validator rejoins, as after a stop. That is safe for the same two reasons. A stand-in that has voted is [known to witnesses](known-moved-and-back.md) whom this one must meet.
One that needed `disk trust` [cannot have voted yet](moved-trusted-and-back.md), since it got its seat only with the new epoch.
A key that comes later is still like [a long stop](known-majority-waits-after-stop.md).

**Cost.** The Raft row always has the eight bytes that it had while a key was awaited. That is no new format.

**Test.** `TestAKeyThatIsChangedDuringAnAbsenceIsForgivenForAsLongAsAStop` in `internal/protocol/consensus`. `TestADiskThatMissedAStandInIsOld` now has a short and a long absence.
Both must wait for the validator that knows more, and keep the final payment, but only after the long one does the disk doubt itself before it has met a witness.
