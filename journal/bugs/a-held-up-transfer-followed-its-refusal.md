# A held-up transfer could follow its refusal

> Area: answers.

**Found by** a review of the known issues.

**How it showed.** A read node passed an Ethereum transfer on, and heard no answer. Over two minutes later it refused the same bytes, while the first copy could still reach a lane and execute.

**Cause.** The node forgot every unanswered send [after two minutes](repeat-is-refused-after-eight-slots.md), to bound its table. A transfer never expires.

**Fix.** Such transfers also go into a Bloom filter, which never forgets, and a refusal of one of them is only a doubt. A deadline on forwarded sends would have changed the protocol between nodes.
Another node, or this one after a restart, knows nothing of the copy. So an app must still [repeat the same bytes](../../docs/ethereum.md#paying-once), or use up their nonce.

**Cost.** Up to 4 MiB. Such a transfer gets its hash, and later `transaction dropped`, in place of a refusal. After a million lost answers, so does one other refused transfer in 1,600.

**Test.** `TestAnUnansweredTransferIsNeverRefused` in `internal/node/transit`. `TestKnownIssueATransferThatOneNodeRefusesExecutesThroughAnother` is expected to fail.

**What was open at commit 55fcbc4c.** An Ethereum app that signs a new transfer after an error can pay twice. Only the app can prevent that: repeat the same bytes. Shown by `TestKnownIssueATransferThatOneNodeRefusesExecutesThroughAnother`.
