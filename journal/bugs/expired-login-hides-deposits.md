# An expired login hid deposits

> Area: answers.

**Found by** an independent test of Ethereum's libraries.

**How it showed.** After their login expired, watchers at a private node got empty blocks and no error. They found 10 of 21 deposits.

**Cause.** A bad login counted as none, and a caller without one gets blocks without transfers.

**Fix.** The two block methods decide once, before they run, whose transfers to list. They fail if the caller has shown a login or token that is no good.

**Cost.** A wallet whose URL has an expired login cannot read a block's fee, and so cannot pay, until the login is renewed or removed.

**Test.** `TestABlockIsRefusedToCredentialsThatAreNoGood`.
