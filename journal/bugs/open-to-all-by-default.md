# A server on a public address showed every account by default

> Area: strangers.

**Found by** an independent review of the settings.

**How it showed.** A node or index whose operator set `listen`, and not `access`, showed all balances and payments to anybody who could reach it.

**Cause.** Being open to all was the absence of a setting.

**Fix.** Without `access`, a server refuses to start on an address beyond the loopback, unless `open-to` is `everyone`.

**Cost.** An open server needs that setting when it is upgraded. The previous release refuses it, so remove it to go back.

**Test.** `TestShowingEveryAccountBeyondTheLoopbackTakesASetting`.
