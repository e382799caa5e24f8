# A former key's records spoil a new key's anchor

> Area: halts.

**Found by** an independent test of the operators' procedures.

**How it showed.** A rebuilt host kept its former key's `record-dir`. The new key's anchor took that for a run without it, and after a restart the newcomer did not seal until the others had vouched for it.

**Cause.** The records name no key.

**What failed.** A validator noted its key beside its records, and deleted another key's when it started with an unused anchor. Independent tests of that fix undid a final payment in two ways.

- The records of 0.4.0 name no key, and were deleted too. They were all that stopped a mistaken `resume --first` after the disks were lost.
- Once those were spared: a process takes up its next key without a start, and so wrote records under the former name. After the loss of its disk it deleted them, passed for a proven newcomer, and went on with a validator that was behind. That took no order.

So a validator deletes no records. The chain could show that the key got its seat after all that they note. But the anchor is judged at the start, on an empty disk and perhaps before the act, so that would need a further stage of the anchor. We did not try it.

**Left open.** It costs sealing, and no payment. The validator logs it, and the manual has the operator empty `record-dir` for a new key.

**Test.** `TestKnownIssueAFormerKeysRecordsSpoilANewcomersAnchor`, and `TestAnUnusedAnchorYieldsToTheRecordsOfAnyKey` for the failed fix, in `internal/node/validator`.
