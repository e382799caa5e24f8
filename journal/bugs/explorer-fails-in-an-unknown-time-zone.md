# The explorer showed no account in a time zone without a name

> Area: index.

**Found by** an independent test of the clients: `clients/explorer-fails-in-an-unknown-time-zone`.

**How it showed.** In Chromium with `TZ=:/etc/localtime` or `TZ=GMT+3`, every account's page said "That did not work".

**Cause.** The browser called its zone `Etc/Unknown` or `+03:00`. The explorer sent that as `tz`, and the index refused it.

**Fix.** Such a browser gets days and times in UTC, and the footer says so.

**Cost.** None.

**Test.** "a browser whose time zone has no name gets UTC" in `web/test/explorer.test.js`.
