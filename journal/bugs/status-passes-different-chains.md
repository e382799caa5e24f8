# `status` passed nodes of different chains

> Area: answers.

**Found by** an independent test of upgrades, from reading the code.

**How it showed.** It exited with 0 although one node served another chain.

**Cause.** It compared restarts and epochs, but not chain ids.

**Fix.** It compares those too.

**Cost.** None.

**Test.** `TestStatusFailsForNodesOfDifferentChains`.
