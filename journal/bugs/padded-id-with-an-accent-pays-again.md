# A padded id with an accent paid again

> Area: clients.

**Found by** an independent test of [the search for an id's other forms](payout-id-from-another-machine-pays-again.md).

**How it showed.** 0.2.0 paid under `Löhne-2027-01`, padded to 64 characters. The command paid again under the trimmed id.

**Cause.** Go measured the widest column in bytes, and the SDK in UTF-16 units.

**Fix.** Both count characters, which covers the other two measures too.

**Cost.** Such an id has a few more forms to look up.

**Test.** `TestAPayoutThatBeganUnderADoubtfulIDIsFinishedOnlyUnderThat`, and the SDK's "a column's width counts characters".
