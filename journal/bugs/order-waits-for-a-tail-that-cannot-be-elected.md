# After their orders, a majority waited for a log that could not be elected

> Area: halts.

**Found by** an independent test of [the fix that caused it](order-passes-over-a-validator-in-touch.md): `epochs/order-waits-for-a-tail-that-cannot-be-elected`.

**How it showed.** Five validators lost power. The last proposer came back, but reached only one other. Three took orders, said only that they were catching up, and refused further ones.

**Cause.** That one had to keep the proposer's log. Its end was not locked, so history could not bring it, and the proposer heard too few to be elected. But it was in touch, so no order could give it up.

**Fix.** A holder that hears no majority is waited for by name, and a further order gives it up if `--without` names it.

**Not taken.** The first order could give up whomever it names. But a validator that has come back just before the order would then lose its final blocks, which are now kept.

**Cost.** It still takes a second order, or a mended link. No format has changed.

**Test.** The script, and `TestAHolderThatHearsNoMajorityCanBeNamedInAnotherOrder` in `internal/protocol/consensus`.
