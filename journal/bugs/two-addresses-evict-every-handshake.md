# Two addresses closed everybody's TLS handshakes

> Area: strangers.

**Found by** an independent test of the clients: `clients/two-addresses-evict-every-handshake`.

**How it showed.** Two addresses filled an open node that had an access file, and went on connecting. No wallet 40 ms away got in.

**Cause.** A full node first closed its oldest connection without a request. That was always the wallet in its handshake.

**Fix.** It first takes from the largest crowd. A newcomer from a crowd can otherwise replace only a stranger at its own address.

**Cost.** A proxy with over 32 idle connections cannot displace the strangers of a node that some 500 small addresses have filled.

**Test.** `TestACrowdCannotCloseAnotherAddressInItsHandshake`.
