# The pages were hard to read and tap on a phone

> Area: clients.

**Found by** an independent test of the pages.

**How it showed.** The search's hint was cut off, the header's links were under 44 px tall, and the badge "released" had a contrast of 4.3 to 1.

**Cause.** Only controls had a least height, and a badge let the darker ground show through.

**Fix.** The hint is shorter, the links are as tall as the controls, and a badge is opaque.

**Cost.** None.

**Test.** "on a phone, the search's hint fits…" and "every badge has a contrast of 4.5 to 1" in `web/test/books.test.js`.
