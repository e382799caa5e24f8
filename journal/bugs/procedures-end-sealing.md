# Two procedures of the manual ended sealing for good

> Area: finality.

**Found by** an independent test of the operators' procedures.

**How it showed.** Four validators without anchors had their disks retired in turn, each once `kestrel status` had succeeded, and never sealed again. The cure for a wrong chain time, which retired all disks at once, did the same.
The manual also promised that replacing validators without notes brings sealing back, which is so only while a majority has its notes.

**Cause.** A retired disk costs a validator its note, until over two thirds pledge without it. `status` succeeded up to a second before that, and nothing refused a second loss.

**Attempt.** We looked for a rule that brings sealing back once all validators agree. [The model](../../model/README.md#lost-notes) shows that there is none: two of four without notes cannot tell an honest network from one in which they have sealed another side with one liar.
To trust a retired note fails too, unless the chain has only ever had one validator, for which nobody could have vouched on another host.

**Fix.** A validator's status says that it awaits its note, and `kestrel status` fails meanwhile. It stops saying so once the wait is hopeless, so that a chain which has lost its sealing can still be operated.
`disk retire` refuses while too few others run. It finds their addresses in the data folder, so the documented command needs no new flag. The cure for chain time deletes `runtime-dir`, and leaves the notes alone.

**Left open.** Nothing refuses when an operator deletes a third of the anchors, or restores backups on a third of the validators without anchors, at once.

**Cost.** A rolling procedure waits up to a second more for each host.

**Test.** `TestSealingOutlastsEachProcedureOnOneHostAfterAnother` and the others in `internal/node/validator/vouchers_linux_test.go`. `TestStatusFailsWhileAValidatorAwaitsItsNote` and `TestADiskIsRetiredWithoutVouchersOnlyOnRequest` in `internal/cli`.
