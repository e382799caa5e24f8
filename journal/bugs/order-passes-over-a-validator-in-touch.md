# An order undid the final blocks of a validator that was in touch

> Area: finality.

**Found by** an independent test of the epochs: `epochs/order-passes-over-a-validator-in-touch`.

**How it showed.** Of five validators, three were on backups and one was gone. The fifth had its disk, and the others were still fetching from it over a thin link.
After `disk trust --without` the one that was gone, the three locked other blocks where the fifth had final ones, and all four halted on a fork.

**Cause.** An order that was given while any validator was absent made the disk count as complete. Its validator then supported any candidate, whatever the others in touch held.

**Fix.** The order remembers who was absent, and gives up only what those hold. Until it has rejoined, the validator supports no candidate whose log is shorter than any other validator last reported.
That goes by logs and not by locks, since a rebooted validator may have forgotten its last locks. It also holds while that validator is silent, as on a thin link it often is.
If the holder has gone, the status says that the validator waits for it, and a new order can give it up.

**Cost.** Availability: the chain resumes only once the longest log has been fetched, and needs a second order if its holder fails meanwhile. No format has changed.

At first only a validator that took an order kept this rule, and [others could go on without it](order-lets-others-pass-over-a-validator.md).

**Tests.** `TestAnOrderGivesUpNothingOfAValidatorThatIsInTouch` and `TestASurvivorThatIsLostAfterTheOrderMustBeNamedInAnother` in `internal/protocol/consensus`. The script now also requires that the chain resumes when the link is wide again.
