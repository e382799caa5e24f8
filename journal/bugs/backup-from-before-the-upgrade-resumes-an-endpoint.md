# A backup from before the upgrade resumed a withdrawn token's endpoint

> Area: index.

**Found by** an independent test of [an earlier fix](rebuilt-index-resumes-a-withdrawn-endpoint.md).

**How it showed.** A shop's endpoint from 0.1.0 was paused with its token. When the database went back to before the upgrade, it was sent every payment since. A token that went before the upgrade paused nothing at all.

**Cause.** The index guessed an older endpoint's owner from the tokens in force when it migrated. A withdrawn one is not among them.

**Fix.** The guessing is gone. With `--access`, an endpoint is served only while a known owner may read its payments. One whose id names none waits until somebody claims it with a replay.
An index without `--access` shows every payment to any caller, so it serves them all.

**Cost.** After the upgrade, such endpoints are silent until they are claimed, and that includes the operator's own from 0.2.0. Their messages wait, and the status names one as a problem. The earlier fixes avoided this step, and each left a leak.

**Tests.** `TestAnOlderEndpointIsServedOnlyWhereEverybodyMayRead` and `TestAnEndpointThatNamesNoTokenStopsWithItsShopsToken`.
