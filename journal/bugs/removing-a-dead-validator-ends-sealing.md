# Sealing ended for good if a dead validator was removed while another was on a new host

**Found by** an independent test of the fixes.

**How it showed.** Of four validators, one was gone and one had lost its note. After the removal, the handover stayed at two votes, and `act draft waiver` refused.

**Cause.** A circle, from [an earlier fix](new-keys-vouch-for-a-second-sealed-side.md). The validator without a note waited for a waiver, and the command for that validator's vote.

**Fix.** The command drafts a waiver for the first handover that has none, however few have signed. The validator's log asks for it.

**Cost.** None. A waiver still completes nothing without a majority.

**Test.** `TestAWaiverIsDraftedBeforeAMajorityHasHandedOver`.
