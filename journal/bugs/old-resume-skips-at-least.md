# The `resume` of 0.2.0 needed no `--at-least` at a new validator

> Area: finality.

**Found by** an independent test of the fixes to sealing and recovery.

**How it showed.** A new validator obeyed the old command without that flag. No loss was staged.

**Cause.** The command had to say that the flag was missing, and the old one does not.

**Fix.** An order without a seq counts as unchecked unless it says otherwise. A validator of 0.2.0 still takes such an order from either command.

**Cost.** The old command cannot give `--at-least 0`.

**Test.** `TestAnOrderFromThePreviousReleasesCommandNeedsAtLeastToo`.
