# Validators that had restarted drew every purchase in a tight loop

> Area: clients.

**Found by** an independent test of the system's limits: `limits/restarted-minority-draws-a-retry-storm`.

**How it showed.** While 7 of 15 restarted validators waited for a majority, each purchase was signed and refused 33 to 46 times in 8 s. With 40 validators that made 1.5 million sends a second.

**Cause.** Such a validator says `behind`, where one that stayed up says `cut_off`. After any failure but that one, a purchase paused only once in each lap of its nodes, however many those were.
So did its questions to stale or restarted nodes, and its tries at dead ones.

**Fix.** A send that is refused as `behind` counts as cut off. After other failures a purchase still makes its first lap at once, and then pauses after every four nodes. All three libraries do so.

**Cost.** After that first lap, a purchase tries at most ten nodes a second, so it takes longer to find the only one of a long list that has come back.

**Test.** Two cases in [`cases.txt`](../../internal/lab/retrytest/cases.txt), which every copy of the wallet plays.
