# After a forced restart, the alert for a halt paged for a healthy chain

> Area: halts.

**Found by** an independent test of the operator's tools (`epochs/halt-alert-fires-after-forced-restart`).

**How it showed.** In a real Prometheus the page began 30 s after the chain had resumed, and would have lasted for up to an hour.

**Cause.** The only sign of life was a block higher than any in the last hour.

**Fix.** A validator that is current is a sign of life too.

**Cost.** None.

**Test.** "a chain that was restarted from an earlier block is not halted, until it is", in `deploy/alerts_test.yml`.
