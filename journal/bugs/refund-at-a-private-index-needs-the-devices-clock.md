# A login at an index went by the device's clock

> Area: clients.

**Found by** an independent test of the SDK.

**How it showed.** A till that was 13 hours behind could sell, but not refund.

**Cause.** The login's expiry came from the device, and the index judges it by its own clock.

**Fix.** Both libraries take the time from the `Date` of the index's refusal.

**Cost.** None.

**Test.** `TestAPrivateIndexGetsALoginThatItTakes` in `client`, and the SDK's `index-client.test.ts`.
