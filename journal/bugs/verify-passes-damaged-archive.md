# `verify` passed a damaged archive

> Area: storage.

**Found by** an independent test of the operator's tools: `operator/verify-passes-damaged-archive`.

**How it showed.** With one bit flipped in the index of ids, `verify --data` exited with 0. A validator that was restored from that archive exited at each look-up.

**Cause.** `verify` read only the blocks and the latest checkpoint.

**Fix.** It reads the whole database and loads every checkpoint. If the range begins at block 1 it also follows every pointer into the volumes. A clean stop records the last batch's number, so that a log which has lost its end shows too.

**Cost.** `verify --data` reads the volumes twice. With `--from` it does not check the values in volumes that the range does not use.

**Test.** `TestVerifyReadsTheIndexOfPurchases` in `internal/node/daemon`. `TestADamagedFolderGivesNoWrongAnswer` there damages each file of three kinds of node, in four ways. `-damages 30` makes that over 2,500 cases.
`TestADamagedValidatorNeverVouchesForWhatItHasForgotten` in `internal/node/validator` does the same to a real validator's votes, epochs, consent, record and marker, after a kill and after a clean stop.
