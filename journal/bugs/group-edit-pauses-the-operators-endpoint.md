# An edit of a group paused the operator's endpoint

> Area: index.

**Found by** an independent test of the index's fixes.

**How it showed.** The operator had added a merchant's endpoint under 0.2.0. When the merchant left a group after the upgrade, the endpoint was paused, although no token had been withdrawn.

**Cause.** The group's token counted among those that may have added it. But 0.1.0 had no groups, and 0.2.0 names a shop's token in the id.

**Fix.** Only tokens that list the account itself are presumed.

**Cost.** A token of 0.1.0 whose accounts were replaced by a group before the upgrade is not presumed either. Its older endpoints outlast it, unless they were added again, as 0.2.0's upgrade steps ask.

**Test.** `TestAnOlderEndpointGoesOnWhenItsAccountLeavesAGroup`.

[A plainer rule](backup-from-before-the-upgrade-resumes-an-endpoint.md) has since replaced the presumed tokens.
