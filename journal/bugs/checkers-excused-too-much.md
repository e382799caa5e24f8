# The checkers passed runs that had broken the promises of time

> Area: tests.

**Found by** a review of the checkers. A flood at 40 validators had dropped accepted payments and taken 21 s over a verdict, and `bench` reported "0 violations".

**How it showed.** `bench` and `check` put no limit on a verdict, allowed a halt of 30 s, and let old state pass as current for 5 s. A fault on any validator excused drops everywhere for 30 s, and so did a stall that the chain had caused itself.
The audit allowed halts of 2.5 s, and held inclusion and refusals only before its first fault.

**Cause.** One set of limits served both for measurements and for tests that share a machine, so it was as loose as those tests need.

**Fix.** The defaults are now the promises, and [a fault excuses only what it reaches](../../internal/lab/check/README.md#what-a-fault-excuses): its own nodes and lanes, and everyone only while it takes the proposer or the majority.
The old limits are the outer bounds of `--shared-machine`, which reports what lies between the two. The audit's records name the nodes of each fault, and its rules hold for all the others.

Of 31 recorded runs of five validators, with each kind of fault, 30 passed the new defaults. The other squeezed a region to 10 kbit/s, and seven verdicts there took up to 2.1 s.

**Cost.** None to the system. A run on a starved machine now fails unless it says `--shared-machine`, and one whose nodes take long to load needs `--recovery`. CI's tests of real processes use that flag, so they fail on exactly what they did before.

**Test.** `TestThePromisesAreHeldAsWritten` and `TestAStallOfTheChainExcusesNothing` plant records that used to pass. In the audit: `TestAFaultExcusesOnlyItsOwnNodesAndMoments` and `TestAHaltOfTwoSecondsIsFoundUnlessAMajorityHasJustReturned`.
