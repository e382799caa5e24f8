# A capture kept a verdict from before its probe

> Area: clients.

**Found by** an independent record of what clients get from a node that lies.

**How it showed.** A node hid an open hold, and the index truly called it open. The library sent its probe, and just then an earlier call's attempt at the same capture executed.
The probe proved the hold closed, and the call failed with "the hold is already open: 0.00 is captured". That error is final, so a shop would charge again. Go and TypeScript did so in 26 of about 80 staged races.

**Cause.** The probe proves only that the hold is closed. The library took it to confirm an answer that the index had given before.

**Fix.** After the probe it asks the index again, for a state that includes the probe. And an index that calls a closed hold open counts as one that cannot tell, so the error then leaves open what closed the hold.

**Test.** `TestACaptureThatAnEarlierCallMakesMeanwhileIsNotCalledANo`, and its like in the SDK.
