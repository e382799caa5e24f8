# Newcomers that were started after the act counted as lost disks

> Area: halts.

**Found by** an independent test of recovery.

**How it showed.** Four validators became seven before the three ran. Two lost their disks, and the chain stood for good.

**Cause.** A seat counts from its act, and [only a process that ran before that](known-newcomers-and-two-lost-disks.md) knows that its key has never voted. Nothing enforced that order.

**Fix.** A lane calls every new key at its address, and refuses the act unless all answer or the act allows a halt. A newcomer that is restarted between the act and its first vote still counts as lost: to cure that, a seat must be given in two steps, in a new version of the protocol.

**Cost.** New validators must run before the act is submitted.

**Test.** `TestANewcomerGetsItsSeatOnlyIfItAnswersAtItsAddress`.
