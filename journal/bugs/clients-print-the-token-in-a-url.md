# The clients printed a token that was given in a URL

> Area: strangers.

**Found by** an independent test of the clients: `clients/clients-print-the-token-in-a-url`.

**How it showed.** With `https://x:TOKEN@host`, both clients' errors and `OnFollow` showed the token.

**Cause.** URLs were quoted as they were given.

**Fix.** They are shown without their user and password, also for an index, and also if they are malformed. The SDK's `Index` takes the password as its token.
Both clients now refuse a malformed URL when they connect, wherever it is in the list.

**Cost.** None.

**Test.** `TestNoErrorShowsTheTokenInAURL`, and "no error shows the token in a URL" in the SDK.
