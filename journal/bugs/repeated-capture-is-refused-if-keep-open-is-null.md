# A capture with `keepOpen: null` could not be repeated

> Area: clients.

**Found by** an independent test of the SDK.

**How it showed.** It took the money, and its repeat threw `HoldClosedError`. With `"false"` the rest stayed held.

**Cause.** One place went by the flag's truth, and another compared it with `===`.

**Fix.** Anything but a boolean is refused before it is sent.

**Cost.** None.

**Test.** The SDK's `capture.test.ts`.
