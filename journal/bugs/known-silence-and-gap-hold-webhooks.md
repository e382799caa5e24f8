# After a silence and a gap, one dead node holds the pending webhooks

This is [a known issue](../../docs/known-issues.md#clients). `clients/known-silence-and-gap-hold-webhooks` shows it.

**Found by** an independent test of the index.

**How it shows.** Both of an index's nodes die, and one returns from a snapshot, so the index has a gap. The webhook of an earlier, final payment is not retried while the other stays dead. Nothing is lost, and the status says `webhooks_held`. 7ed8af3f sent it.

**Cause.** After a silence the rows must be confirmed again. A reported gap does that, but the client reports none while a node is out of reach, since that one may have the history.

**A cure has not been tried.** The client would have to pass on that one current node has found nothing against the cursor, without calling that a gap.

**Test.** The script, which is expected to fail.
