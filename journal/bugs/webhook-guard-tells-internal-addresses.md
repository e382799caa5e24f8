# The webhooks' guard told shops internal addresses, and missed reserved networks

> Area: strangers.

**Found by** an independent test that followed the leads in the clients (`leads-clients/webhook-guard-tells-internal-addresses`).

**How it showed.** A refusal said which address an internal name had. Four reserved networks were accepted.

**Cause.** The error quoted the resolved address, also in a message's `problem`, and the list was incomplete.

**Fix.** Neither text names the address, and the list has the rest of the reserved networks. A shop can still tell that a name it has guessed leads to some private address.

**Cost.** None.

**Test.** `TestPrivateAddressesAreRefusedUnlessAllowed` and `TestOnlyPublicOrAllowedAddressesPass`.
