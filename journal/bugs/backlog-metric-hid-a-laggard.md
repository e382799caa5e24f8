# A validator that was 30 s behind showed no backlog

> Area: load.

**Found** in the metrics of a run on hosts: `kestrel_backlog_seconds` was 0 at a validator that trailed by 30 s.

**Cause.** It showed only the backlog of the validators that the chain depends on, and a laggard is not among those. Its own queues are empty too, since nobody sends it sub-blocks.

**Fix.** The metric is the worst of that, of the validator's own backlog, and of how far most validators' locks are beyond its head.

**Test.** `TestAValidatorKnowsHowFarItTrailsEvenAfterAnAbsence`.

**Cost.** A high value at one validator no longer means that payments are limited. `kestrel_lane_limit` says that.
