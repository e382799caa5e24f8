# Validators pruned blocks that their archive had never got

> Area: storage.

**Found by** a review of who checks for holders: `operator/pruning-outruns-the-archive`.

**How it showed.** The validators pruned, and named an archive. That was down for longer than they retained, and afterwards no node had 40 of the blocks.

**Cause.** Pruning went by age alone.

**Fix.** A validator that has `archives` asks them every 2 s how far they hold what it does, and prunes no further. Only a node that keeps everything for ever, on the same chain, counts.
One without that setting prunes as before: its operator has asked for the deletion, and named nobody to keep a copy. We did not let peers' reports hold pruning back, because one dead or lying validator could then fill every disk.

**Cost.** While no named archive answers, the validator's disk grows, and it warns. An archive of an earlier build does not know the question, so upgrade it first.

**Test.** `TestAValidatorPrunesOnlyWhatItsArchiveHolds` in `internal/node/backfill`.
