# An expired marker gave a backup a record, and revived an epoch that had ended

> Area: finality.

**Found by** an independent test of the fixes to rejoining: `epochs/expired-marker-revives-an-ended-epoch`.

**How it showed.** A founder moved to another host for its upgrade, and the network grew. Its backup was then restored on the first host, which had not rebooted. It ran epoch 0 again, and the same money was final on two chains.

**Cause.** Since 916bdc5 a marker of any age [stood in for the record](upgrade-counts-every-disk-as-empty.md) that an earlier build had not kept. But a record moves with the key, and a marker stays behind.

**Fix.** That rule is gone. A marker that has expired proves nothing.

**Cost.** Availability: an upgrade from a build without records [again waits for `disk trust`](upgrade-counts-every-disk-as-empty.md) after a stop of over 15 s.

**Test.** `TestAnExpiredMarkerDoesNotStandInForARecord` in `internal/node/validator`.
