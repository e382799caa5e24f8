# The draft of a restart counted missing payments as held

> Area: storage.

**Found by** an independent test of the operator's tools, with the script `operator/restart-draft-counts-missing-payments-as-held`.

**How it showed.** A validator had caught up in brief when the other two died. A restart that kept only that one was drafted with no flag and no warning, although only the others' folders had the signed payments of 16 blocks.

**Cause.** `kestrel_epochs` passed over any 256 partial blocks without sub-blocks. That was meant for those which no validator has.

**Fix.** It passes over them only once the node has given them up as lost.

**Cost.** A restart takes `--give-up-history` more often: also if the only node with all old blocks is an archive that lacks its last round trip, or if nobody has the missing payments but they have not been given up.

**Test.** `TestARestartDoesNotCountMissingPaymentsAsHeld` in `internal/cli`.
