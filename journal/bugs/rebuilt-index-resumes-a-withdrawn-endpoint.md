# A rebuilt index resumed an endpoint whose token was withdrawn

> Area: index.

**Found by** an independent test of the index's fixes.

**How it showed.** A shop's endpoint from 0.1.0 was paused with its token. When `endpoints` was loaded into a new database, it was sent every payment since the withdrawal.

**Cause.** The presumed tokens are in `pauses`. The new database presumed them afresh, from an access file that no longer had the token.

**Fix.** Tokens are presumed only for the endpoints that the migration finds. At an index with `--access`, an older one without a token that arrives later is paused until a replay, and named as a problem.
Keeping the tokens in the endpoint's own row would not have helped with a backup from before the upgrade.

**Limit.** A whole database from before the upgrade is migrated again, and so knows of no token that has been withdrawn since. An index without `--access` takes every such endpoint for the operator's.

**Cost.** After such a rebuild, the operator's own older endpoints each need a replay. Their messages wait.

**Test.** `TestAnOlderEndpointThatIsLoadedIntoANewDatabaseWaitsForAReplay`.

[A plainer rule](backup-from-before-the-upgrade-resumes-an-endpoint.md) has since replaced the presumed tokens.
