# Questions with proofs used up a token's rate, and its purchases expired unsent

> Area: load.

**Found by** an independent test of the clients, as a lead: `input/proofs-starve-sends` shows it.

**How it showed.** Of 500 purchases made at once under a token of rate 2,000, 25 expired.

**Cause.** Since a call may overdraw the rate, a question that costs 50 gets in as easily as a send that costs 1. The purchases that had been sent kept the credit overdrawn, and the others could not be sent in time.

**Fix.** Sends have a credit of their own, at the same rate, and only that can refuse them. They still count against the common one, so it is the questions that wait.

**Cost.** A source can burst by one more second's worth. One that sends at its full rate had its other calls refused meanwhile, until [the two credits were parted](sends-starve-questions.md).

**Test.** `TestSendsWaitOnlyForOtherSends` in internal/node/rpc.
