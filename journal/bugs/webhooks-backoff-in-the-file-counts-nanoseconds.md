# A list of pauses in the file of settings counted nanoseconds

> Area: index.

**Found by** an independent test of upgrades.

**How it showed.** `webhooks-backoff = ["1m"]` was refused, and with `[60, 600]` every retry was used up at once.

**Cause.** Lists were decoded as JSON, and not as their flag is.

**Fix.** Every list of other things than strings is given to its flag as text.

**Cost.** None that is known. It was not timed.

**Test.** `TestAListInTheFileOfSettingsIsReadAsItsFlagIs` and `TestAnIndexWithWrongSettingsIsNotStartedAgain`.
