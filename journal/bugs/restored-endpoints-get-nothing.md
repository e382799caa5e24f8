# Endpoints that were restored from a backup never got a webhook

> Area: index.

**Found by** an independent test of the index (`index/restored-endpoints-get-nothing`).

**How it showed.** The runbook's backup of `endpoints` was loaded into a new database. The endpoints were listed, and no payment got a message.

**Cause.** The writer read the endpoints again only when the API had changed them. And it made messages only as it stored payments, so those that were stored before an endpoint's row arrived were lost to it for good.

**Fix.** One rule for every endpoint: it is owed all payments after its `after_seq`, whenever its row arrives. The writer notes what it had stored when it first met the endpoint, and announces that backlog a thousand payments at a time.
The index looks for rows that it has not met once a second.

**Cost.** A new table, `backlogs`. A restored endpoint hears its whole past again, as it already did if its row came first.

**Test.** `TestEndpointsThatAreRestoredUnderARunningIndexMissNothing` and `TestAnEndpointIsToldOfWhatWasStoredBeforeItsRowArrived`.
