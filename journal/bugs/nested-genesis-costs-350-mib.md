# A nested genesis cost a node 350 MiB

> Area: strangers.

**Found by** an independent test of the API.

**How it showed.** One unsigned `kestrel_end` of 1 MiB, with 4,800 ancestors, took a node from 45 MiB to about 400.

**Cause.** Each ancestor wrapped the error of the one before, and each wrapping kept its own copy of the text.

**Fix.** The error is wrapped once, which covers clients too. A node refuses a successor with more ancestors than its own successor would have, before it checks any.

**Test.** `TestANestedGenesisIsRefusedUnreadAndBriefly`.
