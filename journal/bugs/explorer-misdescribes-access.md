# The explorer called a revoked login an outage

> Area: index.

**Found by** writing the tests of the sign-in.

**How it showed.** When a login's key was revoked, the banner said that the index did not answer. A group's token was said to show "0 accounts".

**Cause.** The status line knew only `unauthorized` as a refusal. The footer counted the status's accounts, which lack the members of groups.

**Fix.** `forbidden` is a refusal too, and the footer gives no count.

**Cost.** None.

**Test.** `web/test/access.test.js`.
