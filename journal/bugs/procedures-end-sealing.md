# Two procedures of the manual ended sealing for good

> Area: finality.

**Found by** an independent test of the operators' procedures.

**How it showed.** Four validators without anchors had their disks retired in turn, each once `kestrel status` had succeeded, and never sealed again. The cure for a wrong chain time, which retired all disks at once, did the same.
The manual also promised that replacing validators without notes brings sealing back, which is so only while a majority has its notes.

**Cause.** A retired disk costs a validator its note, until over two thirds pledge without it. `status` succeeded up to a second before that, and nothing refused a second loss.

**Attempt.** We looked for a rule that brings sealing back once all validators agree. [The model](../../model/README.md#lost-notes) shows that there is none: two of four without notes cannot tell an honest network from one in which they have sealed another side with one liar.
To trust a retired note fails too.

That holds for every size. Of *n* validators a seal takes *q*, and so withstands 2*q* − *n* − 1 liars. Sealing stops once *n* − *q* + 1 lack their notes, and those two numbers add up to exactly *q*.
So whenever a rule is needed, the forgetful and the liars can have sealed another side among themselves, of which no honest memory has a trace. If the liars now behave, every validator holds and hears what it would in an honest network.
Copies of the notes at peers do not help, since a validator can wait for only *q* of those, who may be the same *q*. Nor does a new version of the protocol: the argument uses only the two numbers. What is left is to lose fewer notes.

**What failed.** An independent test of the first fix broke two of its parts, which are gone.

- We let a sole validator keep its note, since nobody could have vouched for it on another host. The model agreed, because it never copied a note. But the records lie beside the key by default, and move with it. Both hosts then had a whole note, and the retired one sealed a rival of a sealed payment.
- `status` gave up the wait after 10 s in which all the others voted, so that a chain without sealing could still be operated. But a validator whose `record-dir` is read-only votes and does not pledge. The procedure went on to a second host, and ended sealing for good.

**Fix.** A validator's status says that it awaits its note, and `kestrel status` fails meanwhile. No time ends that wait. Only among up to three validators, where nobody can ever vouch, is there none.
`disk retire` refuses while too few others run, so always for a sole validator, or if sealing had paused. It finds both their addresses and the pause in the data folder, so the documented command needs no new flag. The cure for chain time deletes `runtime-dir`, and leaves the notes alone.

**Left open.** Nothing refuses when an operator deletes a third of the anchors at once. That takes no command of ours, and by `anchor new` the note is gone, so a refusal there would only stop finality too. [Backups](a-backup-cost-the-note.md) now cost a note only after a move or a reboot. `disk retire` takes any open peer port for a validator that will pledge, so it may cost one note, after which `status` fails.

**Cost.** A rolling procedure waits up to a second more for each host. Where a third have already lost their notes, `status` fails for those until they are replaced, so the manual's loops do not end there. Nobody tells a validator why another does not pledge.

**Test.** `TestSealingOutlastsEachProcedureOnOneHostAfterAnother` and the others in `internal/node/validator/vouchers_linux_test.go`. `TestStatusFailsWhileAValidatorAwaitsItsNote` and `TestADiskIsRetiredWithoutVouchersOnlyOnRequest` in `internal/cli`.
