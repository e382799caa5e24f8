# With syncs of 160 ms, a quiet chain refused a quarter of its payments

> Area: load.

**Found by** an independent test of the core under faults (`history/slow-syncs-close-the-lanes`).

**How it showed.** Four validators refused 21 to 29% of 300 payments a second as `cut_off`.

**Cause.** A lane closes 900 ms after its last lock was due. A handover and the next lock take up to six syncs, which was longer.

**Fix.** That of [the late verdicts on slow disks](slow-syncs-depose-proposers.md): a proposer then keeps its term.

**Cost.** As there.

**Test.** As there, and the script.
