# One link that loses large packets makes two sound validators stale, and closes their lanes

This is [a known issue](../../docs/known-issues.md#load). No cure has been tried.

**Found by** an independent check of clients' histories: `history/one-link-losing-large-packets-closes-lanes`.

**How it shows.** The link between two validators loses every packet over 600 bytes, on TCP and UDP. Each has sound links to all others. Yet they are stale for 15 to 40% of the time,
refuse about 1% of all sends as `cut_off`, and drop a few. With that link cut altogether nothing is refused or dropped.

**Cause.** It has not been traced. Statuses still pass, so that peer stays live. It is probably still waited for as the proposer, and asked for repairs and history, though nothing large comes from it.

**Test.** The script, which is expected to fail, by chance.
