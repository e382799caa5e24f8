# One link that loses large packets makes two sound validators stale, and closes their lanes

This is [a known issue](../../docs/known-issues.md#load). No cure has been tried.

**Found by** an independent check of clients' histories: `history/one-link-losing-large-packets-closes-lanes`.

**How it shows.** The link between two validators loses every packet over 600 bytes, on TCP and UDP. Each has sound links to all others. Yet they are stale for 15 to 40% of the time,
refuse about 1% of all sends as `cut_off`, and drop a few. With that link cut altogether nothing is refused or dropped.

**Cause.** This is by reading, and has not been traced. Statuses still pass, so that peer stays live. While it proposes, it is the only certain holder of its own sub-blocks, and the repairer sends it the first three
requests and two in three after that. The third may go to it too. Meanwhile no history is fetched, because a partial block waits for its sub-blocks. Turning sooner to the others would change every repair on full links, so it needs the scorecard.

**Test.** The script, which is expected to fail, by chance.
