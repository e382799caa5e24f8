# No evidence was kept against a seat's next key

> Area: finality.

**Found by** an independent reading of the code. It has no script, since it takes a validator that lies before and after its key is replaced.

**How it showed.** In a test, a second key in a seat signed two conflicting things of the same kind as the first had. Nothing was kept or logged, so no alert could fire.

**Cause.** Validators and read nodes kept one proof of each kind for a seat. But a proof convicts a key, and the cure for one is to replace it.

**Fix.** They keep one of each kind for each key, as `api.Evidence.Repeats` decides. More lies of that kind by the same key are still left out, so that a liar cannot fill a disk.

**Cost.** Up to three more proofs for each key that lies.

**Test.** `TestEachKeyOfASeatIsAccusedOnce` in `internal/protocol/chainlog`, and `TestEvidenceAgainstASeatsNextKeyIsNew` in `api`.
