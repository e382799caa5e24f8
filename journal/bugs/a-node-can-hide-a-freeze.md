# A node can hide a freeze beside a proven balance

**Found by** an independent test of the ledger.

**How it showed.** A node left an account's standing out of its answer, and `kestrel balance --prove` called the rest proven.

**Cause.** Held money and freezes are in a record, and the log of records cannot prove that one is absent.

**Fix.** None yet. The state root must commit to whether an account has a standing, which needs a new version of the protocol: today the shortened answer has just the form of an honest one.
Meanwhile the command, the client's comments and the threat model claim only what is proven.

**Test.** `TestKnownIssueANodeHidesHeldMoneyBesideAProvenBalance`, which is expected to fail.
