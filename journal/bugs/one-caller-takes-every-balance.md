# One caller took all of an index's balances

> Area: strangers.

**Found by** reading the index's limits. It has no script.

**How it showed.** In a test, a stranger asked for 140 balances a second. A shop was refused 9 of its 10, and all 10 if the index's token had a low rate.

**Cause.** The limit of 50 a second, and the [ration](far-index-exceeds-its-documented-rate.md) of a token, went to whoever came first.

**Fix.** A request waits up to 1 s for a call to spare, and only one of each caller waits at the limit itself. So the callers take turns.

**Cost.** A caller that asks for more than its share gets its answers and refusals up to 1 s later. Callers behind one proxy still count as one, unless they show tokens.

**Test.** `TestOneCallerCannotTakeAllBalances`, in `internal/index`.
