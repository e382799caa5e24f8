# Sealing ends for good if a dead validator is removed while another is on a new host

**Found by** an independent test of the fixes.

**How it showed.** Of four validators, one was gone and one had lost its note. After the removal, the handover stayed at two votes, and `act draft waiver` refused.

**Cause.** A circle, from [an earlier fix](new-keys-vouch-for-a-second-sealed-side.md). The validator without a note waited for a waiver, and the command for that validator's vote.

**The first fix was unsafe.** It drafted the waiver however few had signed. An independent test then sealed the same money twice: one key of four ran twice, and the validator without a note completed the handover on the second side.
The three nodes hold and hear the same in both cases. So no rule can resume here by itself, and still withstand one liar.

**Fix.** The operators sign a `minority-waiver`, which names the votes that there are and the liars that those withstand. Every later proof carries it. That is the bound of a successor with as few reports, without a new chain id.
No waiver makes a validator without a note sign any more. It waits until the handover is complete, and never adds its vote, which would hide the waiver.

**Cost.** A new kind of act, which is drafted only in version 4. Across that change, seals may withstand no liar. An attempt with a flag alone was dropped, since no proof showed that.

**Test.** `TestOnlyAMinoritysWaiverDoesWithoutADeadValidatorAndALostNote`, `TestNoWaiverIsDraftedBeforeAMajorityHasHandedOver`, and the model's `MINORITY`.
