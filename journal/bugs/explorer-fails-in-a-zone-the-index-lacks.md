# The explorer showed no account in a zone that the index lacks

> Area: index.

**Found by** an independent test of the clients, as a lead: `clients/explorer-fails-in-an-unknown-time-zone`.

**How it showed.** With `TZ=SystemV/EST5`, an account's page said "That did not work".

**Cause.** Chromium knows names that Go's data does not.

**Fix.** If the index refuses the zone, the explorer goes over to UTC and says so.

**Cost.** One more question, once.

**Test.** "a browser whose time zone has no name gets UTC" in `web/test/explorer.test.js`.
