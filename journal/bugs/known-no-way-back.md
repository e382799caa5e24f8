# A mistaken restart could not be taken back if the abandoned branch had changed its validators

> Area: finality.

**Found by** the project's own reviews, and shown on real processes by `epochs/known-no-way-back` and `epochs/abandoned-record-cannot-be-read-again`.

**How it showed.** Three of five validators held a final payment, and the draft of a restart from their branch found no base. After two such changes the nodes did not even start again.

**Cause.** Learning of the restart overwrote the proofs of the undone epochs, so nothing could verify or execute that branch any more.

**Fix.** A node whose own epoch a restart undoes keeps those proofs. It loads and verifies its chain with them, offers them as `undone` in `kestrel_epochs`, and consents to a forced restart that goes back there.

**Cost.** One more row on the disk, and one more field in the API.

**Test.** `TestAFolderThatAPastRestartUndidIsNeverCalledDamaged`.
