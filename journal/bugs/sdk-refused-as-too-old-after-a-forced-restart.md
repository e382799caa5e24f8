# Nodes refused this build's SDK as too old, after a forced restart

> Area: clients.

**Found by** an independent test of the clients: `clients/sdk-refused-as-too-old-after-a-forced-restart`.

**How it showed.** A chain in version 2 had a forced restart, and then another epoch. For each payment from before the restart the SDK was undecided, and the example shop exited without serving the paid order.

**Cause.** Nodes give the proofs of version 2 only to a client that claims that version. The SDK's question about what a restart had kept claimed none, and asked for the proofs since the restart, which it never read.

**Fix.** It asks for no proofs, as the Go client does. It has no other call of `kestrel_epochs` that claims no version, except for nodes of an earlier build.

**Cost.** None. The SDK of 866324bc keeps the fault, so update it.

**Test.** The tests of `track` through a restart in `sdk/typescript/test/canvass.test.ts`, whose node now refuses as a real one does.
