# An old program paid a saved split again

> Area: clients.

**Found by** an independent test of upgrades.

**How it showed.** 0.1.0 was given a split that a later build had saved and paid, and paid its payee a second time.

**Cause.** Old decoders ignore the member `details`. What is left is a valid plain purchase with another id.

**Fix.** The command, the SDK and Go's `Purchase.Save` write `/v2` after the salt of a purchase with details, which earlier releases cannot parse. They read either form.
A mark on `chain_id` was rejected, since a wallet that compares that member could take the purchase for another chain's, and pay afresh.
A `MarshalJSON` was tried first, but a struct that embeds a purchase inherits that, and silently loses its other fields. No member's own type can do it:
only `details` knows of the need, and old programs skip that. So what Go's `json.Marshal` writes, and what 0.2.0 has saved, stays unmarked. So does a request as JSON, which is also the API's form: its URI has a version.

**Cost.** 0.2.0 cannot read such a saved purchase either.

**Test.** `TestAProgramThatKnowsNoDetailsCannotReadASavedSplit`, and its like in `sdk/typescript/test/request.test.ts`.
