# Idle strangers behind a proxy kept the holders of tokens out

> Area: strangers.

**Found by** an independent test of hostile input: `input/strangers-behind-a-proxy-shut-out-tokens`.

**How it showed.** Once a stranger held all the connections that one address may have, a holder at that address got `too_many_connections`.

**Cause.** A stranger made way only when the whole node was full, and never when its address was.

**Fix.** An address that is at its limit gives up its own oldest stranger.

**Cost.** None.

**Test.** `TestStrangersAtAHoldersOwnAddressCannotKeepItOut` in `internal/node/rpc`.
