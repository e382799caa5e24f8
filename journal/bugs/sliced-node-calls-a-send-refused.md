# A sliced node called a send refused, and it executed

> Area: answers.

**Found** by an independent record of clients under faults, twice in one run. One parent took a send and fell silent, and the other refused the same bytes as `cut_off`. The client was told `refused`, and the payment then executed.

**Cause.** The node meant to turn that refusal into a doubt. But a doubt removes a refusal's scope, and one that has come through a parent's API has a flag in its place. The second parent's `dropped` could have been false in the same way.

**Cure.** A send goes to another parent only if the first has surely refused it. A parent's refusal is turned back into the node's own form, and the node remembers its open sends as a full node does, so a client's own repeat is not called refused either.

`TestASendThatAParentMayHaveTakenIsNeverCalledRefused` and `TestARepeatIsNotCalledRefusedWhileTheFirstSendMayExecute` failed before.
