# The README's wallet was stuck after one scan

> Area: clients.

**Found by** an independent test of the clients.

**How it showed.** After a scan of another chain's request, or of a code without an amount, the wallet called every scan undecided, and never paid again.

**Cause.** It saved each scan at once, and took every error but a decline or an expiry for undecided.

**Fix.** It saves the scan just before something is sent. It also forgets one that its key was denied or failed to sign, unless that is a printed code's purchase from an earlier run.

**Cost.** None.

**Test.** `readme-wallet.test.ts` runs the README's text.
