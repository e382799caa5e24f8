# A patient subscriber starved beside a silent node

> Area: clients.

**Found by** an independent test of [the fix that caused it](known-new-client-believes-removed-validators.md): `clients/patient-subscriber-starves-beside-a-silent-node`.

**How it showed.** With a patience of 12 s and its second node frozen, a subscriber got one event every 8 s.

**Cause.** A round of questions about restarts could last two thirds of the patience, but counted only until 7 s after it began.

**Fix.** A round lasts at most the 2 s by which the one before outlives its start.

**Cost.** A node that takes over 2 s to answer is heard too late for a first answer, whatever the patience.

**Test.** `TestAPatientClientInUseNeverWaitsForASilentNode`, and "a round ends within its grace, however patient the client is" in the SDK.
