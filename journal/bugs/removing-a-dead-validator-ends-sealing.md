# Sealing ends for good if a dead validator is removed while another is on a new host

**Found by** an independent test of the fixes.

**How it showed.** Of four validators, one was gone and one had lost its note. After the removal, the handover stayed at two votes, and `act draft waiver` refused.

**Cause.** A circle, from [an earlier fix](new-keys-vouch-for-a-second-sealed-side.md). The validator without a note waited for a waiver, and the command for that validator's vote.

**The fix was unsafe.** It drafted the waiver however few had signed. An independent test then sealed the same money twice: one key of four ran twice, and the validator without a note completed the handover on the second side.
The nodes cannot tell that case from this one.

**Still open,** since that fix was taken back: see [the known issues](../../docs/known-issues.md#halts). A flag for the operators' word was built and removed too. With it each lost note counts as a liar, and no proof shows that.

**Test.** `TestNoWaiverIsDraftedBeforeAMajorityHasHandedOver` and `TestKnownIssueAHandoverCannotDoWithoutADeadValidatorAndALostNote`.
