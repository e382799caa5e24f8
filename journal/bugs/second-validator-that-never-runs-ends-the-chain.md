# A second validator that never ran ended the chain

> Area: halts.

**Found by** an independent test of the core.

**How it showed.** A sole validator added a wrong key, and no restart could be drafted.

**Cause.** Nothing checked the newcomer, and no restart can follow an epoch without a block.

**Fix.** The validator calls the address, and refuses the act unless that key answers, or the act allows a halt.

**Cost.** The second validator must be started first. A key that is lost just after it has answered still ends the chain.

**Test.** `TestASoleValidatorGetsASecondOnlyIfThatAnswersAtItsAddress`.
