# `verify` left out the last minute in silence

> Area: storage.

**Found by** an independent test of earlier leads: `leads-core/verify-skips-last-minute`.

**How it showed.** A validator's copy that was final up to block 35 gave "verified 8 blocks", and exit 0.

**Cause.** The allowance for an archive node's last sub-blocks applied to every folder, and was reported nowhere.

**Fix.** It applies only to an archive node's folder, and the text and the JSON say how many blocks were left out. A validator's copy that lacks signed payments exits with 1. The runbook waits for them before it copies.

**Cost.** None.

**Test.** `TestVerifyLeavesOutOnlyAnArchivesLastMomentsAndSaysSo` in `internal/cli`.
