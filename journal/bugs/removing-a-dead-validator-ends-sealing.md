# Sealing ends for good if a dead validator is removed while another is on a new host

> Area: halts.

**Found by** an independent test of the fixes.

**How it showed.** Of four validators, one was gone and one had lost its note. After the removal, the handover stayed at two votes, and `act draft waiver` refused.

**Cause.** A circle, from [an earlier fix](new-keys-vouch-for-a-second-sealed-side.md). The validator without a note waited for a waiver, and the command for that validator's vote.

**The first fix was unsafe.** It drafted the waiver however few had signed. An independent test then sealed the same money twice: one key of four ran twice, and the validator without a note completed the handover on the second side.
The three nodes hold and hear the same in both cases. So no rule can resume here by itself, and still withstand one liar.

**The second broke the promise openly.** The operators signed a waiver that named fewer votes than a majority, and every later proof carried it. But both libraries still answered `sealed`, and a client had no say.
Of four validators, one liar and two others could seal one side, and the liar and the fourth the other. The model's `MINORITY` shows such a fork. With no votes, the waiver needed no former validator at all.

**Still open,** since both were taken back: see [the known issues](../../docs/known-issues.md#halts). A successor has the same low bound, but a new chain id, which each client must choose to follow.
One part stays. No waiver makes a validator without a note sign. It waits until the handover is complete, and never adds its vote, which would hide the waiver.

**Test.** `TestNoWaiverIsDraftedBeforeAMajorityHasHandedOver` and `TestKnownIssueAHandoverCannotDoWithoutADeadValidatorAndALostNote`.
