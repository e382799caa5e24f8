# Half of the validators could not take back one with an empty disk

**Found by** an independent test of the epochs: `epochs/even-committee-waits-for-empty-disk`.

**How it showed.** Of four validators one was down, and one had lost its disk. The other two had never stopped, and nothing became final.

**Cause.** An empty disk [may have forgotten a restart](known-restart-rejoins-removed.md) that removed exactly those two, so it needed a majority of witnesses.

**Fix.** The record, which outlives the disk, now names the latest restart that the validator has consented to or known of. That is written before the consent is given, and before any vote in the restart's epoch.
If it shows none after the witnesses' epoch, half of the validators are enough. The stricter rule stays without a record, with one of an earlier build, and with one that another key has left on the host.

This believes the record as far as it was believed already. With an old record, any old *backup* would rejoin the removed half just the same, which is why the runbook says never to restore one.

**Cost.** Format: the record has two more fields, which an earlier build ignores. A consent, and the first vote after a restart, wait for that file.

**Test.** `TestAnEmptyDiskRejoinsHalfOfTheValidatorsOnlyIfItsRecordRulesOutARestart` in `internal/node/validator`.
