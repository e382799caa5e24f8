# Clients went on signing for dead or removed lanes

> Area: clients.

**Found by** an independent test of the clients: `clients/sdk-misses-new-validators` and `clients/read-node-clients-keep-a-dead-lane`.

**How it showed.** Every payment walked through dead lanes first, for as long as those were down. An idle SDK client whose validators had all been replaced could not pay at all, and got no verdict.

**Cause.** The lane came from the status at connecting, and was never renewed. The SDK's background status ignored the epoch. And a purchase that was always refused was never asked about.

**Fix.** Every status renews the lane and the epoch, and a failed send asks for one in the background. Once a purchase's time is up, each refusal is followed by a question.

**Cost.** At most two more statuses a second on a connection whose sends fail.

**Test.** `TestANodeThatOffersAnotherLaneIsBelieved` and `TestAPurchaseThatIsAlwaysRefusedEndsAsExpired`, and their twins in the SDK's `pay.test.ts`.
