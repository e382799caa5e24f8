# A load in several parts signed with keys that were never added

> Area: tests.

**Found by** an independent test of the limits: `limits/load-signs-with-keys-that-were-never-added`.

**How it showed.** After a halt or an overload, a retail load on several hosts had many purchases refused as `key_unknown`: 111,660 after one power cut at 100,000 a second. They counted as the chain's failures, and made the p99 infinite. At first the check also called them violations.

**Cause.** A host listed the keys that it had itself asked for and not yet seen final, and used any other. But a key's twenty purchases go to all shops, and so to all hosts.

**Fix.** A host lists the keys that are confirmed, and signs with the account's first key otherwise. It learns of the other hosts' keys from its read node, with ten calls of `kestrel_records` a second.
Keeping a key's purchases on one host would have needed no calls, but would have moved a fifth of all purchases to other shops and lanes.

That left one denial in one run, from a validator that was current, but a few partial blocks behind the read node. That is the product's fault, and stays a known issue. For a while the check excused it if the refusal named a current position from before the key (c9c8f338). A review took that back: the key was final, so the payment was valid, and lag must not deny it.

**Cost.** At 100,000 a second, each host of load has a read node look up about 1,000 records a second. While that node is late, fewer than a fifth of the host's purchases are by added keys.

**Test.** `TestEveryPartSignsWithAnAddedKeyIfAndOnlyIfTheChainHasIt` in `internal/lab/load`.
