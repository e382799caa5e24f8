# In version 2, an earlier client believed validators that a restart had removed

> Area: clients.

**Found by** an independent test of the epochs: `epochs/old-wallet-believes-removed-validators-in-version-2`. It came with [version 2](running-chains-votes-begin-a-held-back-restart.md).

**How it showed.** A wallet of 7ed8af3f listed two restarted validators and a removed one. It called 99.00 final that Alice had spent on the restarted chain.

**Cause.** That client never looks at an epoch's version. It could not verify the restart's beginning, so it dropped the nodes that had the restart, and went on to the removed one.

**Fix.** The switch now stops old clients, as it stops old nodes. A node gives the proofs that lead into a version only to a caller who claims it, and without them a client can verify nothing later.
The removed validators refuse too, since the switch came before the restart. Serving a second beginning that old clients can verify would need every vote to be signed twice.

**Cost.** Availability: clients of earlier builds stop at the switch. So does anyone who asks `kestrel_epochs` for proofs without the new parameter `protocol`. A node of an earlier build is asked twice.

**Still open** if the old client gets the proof of the switch elsewhere, as from a node of its own build: `epochs/known-old-node-leads-an-old-wallet-into-version-2`. By reading, the same goes if the restart itself makes the switch.
Its other requests to a removed validator are the same as any plain caller's, so only refusing all of those would stop it.

**Test.** `TestOnlyAClientThatImplementsAVersionIsLedIntoIt` in `internal/node/rpc`, and one each in `api` and the TypeScript SDK for nodes of an earlier build.
