# After a forced restart, a new endpoint got no webhooks

> Area: index.

**Found by** an independent test of the clients and connectors (`clients/new-endpoint-deaf-after-a-forced-restart`).

**How it showed.** A restart went back from seq 279 to 29. An endpoint that was added then heard of nothing until the chain was as long as before.

**Cause.** An endpoint began after the highest seq that the index had ever seen locked, and a forced restart uses seqs again.

**Fix.** The present is what a current node says when the endpoint is added. The endpoint also keeps the chain's time, which does not go back, so one that was added on the undone branch hears of the new one too.

**Cost.** A new column in `backlogs`. A backup of `endpoints` lacks it, so after a forced restart that undid blocks, add the endpoints of a new database again, as the runbook says.

**Test.** `TestAnEndpointThatWasAddedOnAnUndoneBranchHearsOfTheNewOne`.
