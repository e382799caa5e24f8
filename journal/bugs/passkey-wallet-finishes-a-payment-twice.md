# The example wallet finished a payment twice

> Area: clients.

**Found by** an independent test of the SDK.

**How it showed.** "Finish the payment of 3.50" charged a second 3.50 once another tab had finished the first.

**Cause.** The button's label and its action each read one slot that all tabs share.

**Fix.** A tab pays the purchase that its button names. Each press saves its purchase under a name of its own.

**Cost.** None.

**Test.** `web/test/passkey.test.js`.
