# Sealing ended for good if a dead validator was removed while another was on a new host

**Found by** an independent test of the fixes.

**How it showed.** Of four validators, one was gone and one had lost its note. After the removal, the handover stayed at two votes, and `act draft waiver` refused.

**Cause.** A circle, from [an earlier fix](new-keys-vouch-for-a-second-sealed-side.md). The validator without a note waited for a waiver, and the command for that validator's vote.

**A first fix was unsafe.** It drafted the waiver however few had signed. An independent test then sealed the same money twice: one key of four ran twice, and the validator without a note completed the handover on the second side.
The nodes cannot tell that case from this one.

**Fix.** The draft is refused as before, but `--never-forked` gives the operators' word, so that they need no successor.

**Cost.** With that flag, each lost note counts as a liar across the change, and no proof shows it. Without it the bug is [still open](../../docs/known-issues.md#halts).

**Test.** `TestAWaiverPrecedesItsMajorityOnlyOnTheOperatorsWord` and `TestKnownIssueAHandoverCannotDoWithoutADeadValidatorAndALostNote`.
