# A former key's records spoil a new key's anchor

> Area: halts.

**Found by** an independent test of the operators' procedures.

**How it showed.** A rebuilt host kept its former key's `record-dir`. The new key's anchor took that for a run without it, and after a restart the newcomer did not seal until the others had vouched for it.

**Cause.** The records name no key.

**What failed.** A validator noted its key beside its records, and deleted another key's when it started with an unused anchor. Independent tests of that fix undid a final payment in two ways.

- The records of 0.4.0 name no key, and were deleted too. They were all that stopped a mistaken `resume --first` after the disks were lost.
- Once those were spared: a process takes up its next key without a start, and so wrote records under the former name. After the loss of its disk it deleted them, passed for a proven newcomer, and went on with a validator that was behind. That took no order.

**Fix.** A validator deletes no records. They name every key that their processes have held, also a next one, in bytes that earlier builds write as zeros. An anchor that was made with its key passes over only records that name keys, and none of its own.
Records without names get those of the validator whose disk they bear out. Beside a lost disk they stay anybody's.

**Cost.** None on a payment's path. Records that only an earlier release has touched still spoil a new anchor, which the validator logs.

**Test.** `TestAnUnusedAnchorYieldsToRecordsThatMayBeItsKeys` in `internal/node/validator`, whose rows include both failures above.
