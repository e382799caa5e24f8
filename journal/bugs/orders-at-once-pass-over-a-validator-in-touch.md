# Orders on copies, with nobody absent, undid the final blocks of a validator that was in touch

> Area: finality.

**Found by** an independent test of [an earlier fix](order-passes-over-a-validator-in-touch.md): `epochs/orders-at-once-pass-over-a-validator-in-touch`.

**How it showed.** Three validators of four were on backups, and were still fetching from the fourth. Their operators ran `disk trust` at the same moment. The three elected one of themselves, and the chain forked.

**Cause.** With nobody absent, the order only lets a known copy count as unproven, and the election did not hear of it. Of an even number, all but one are enough witnesses even if all are unproven.

**Fix.** Such a validator keeps the rule of any other order, with nobody given up. If more than a minority are known copies, no majority can do without one of them.

**Cost.** As for the earlier fix: the chain resumes only once the longest log has been fetched, and needs another order if its holder fails meanwhile. No format has changed.

**Test.** The script, and `TestCopiesThatAreAcceptedGiveUpNothingOfAValidatorThatIsInTouch` in `internal/protocol/consensus`.
