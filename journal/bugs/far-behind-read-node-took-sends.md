# A read node that was far behind took sends

> Area: load.

**Found by** the checker, in a ramp on 60 hosts.

**How it showed.** Read nodes that were up to 10 s behind passed sends on, and gave their verdicts that much later.

**Cause.** A read node refused only while one step of its loop had lasted a second. One that fell behind in short steps never did.

**Fix.** It answers `behind` once it has lacked a partial block that it knows of for a second. In a halt it knows of none, and leaves the decision to the lanes.
It still passes on its followers' sends, since they may have another parent.

**Cost.** Its wallets send elsewhere, and one that knows no other node waits.

**Test.** `TestAReadNodeThatHasFallenFarBehindInShortStepsTakesNoSends` in `internal/node/relay`.
