# Two honest validators were shunned, and one was left out of a cold start

> Area: halts.

**Found by** a sweep of the simulator at c17d0f70. None of the three lost anything or gave a wrong answer.

| seed | cause | fix | test in `internal/protocol/consensus` |
|---|---|---|---|
| `storm-changes` 1098938 | A proposer whose news is old names any peer that is not gone. It named one that had been removed 200 ms before, so its partial block was invalid. | Only members are successors. | `TestAProposerOnAFullLinkNamesNoRemovedValidator` |
| `storm-forks` 1062255 | History in brief names accounts by number, and each side of a fork has its own numbers. So true receipts seemed to differ from their header. | They are a lie only if they extend the receiver's chain. Otherwise it just leaves that source. | `TestUnreadableReceiptsAreALieOnlyIfTheyExtendOurChain` |
| `storm-backups` 1057983 | A backup [guessed](old-disks-guess-costs-a-proof.md) that a proven disk was old, and rebooted peers took the guess over. They kept it to themselves during the cold start, and said it once they voted. That validator began to rejoin 0.9 s after the rest, and four of nine died before it had. | In a cold start a guess is told at once, unless enough others are sure to judge. Without that exception, seed 790 lost a proof that the majority needed. | `TestAWrongGuessKeepsNobodyOutOfAColdStart` |

Outside a cold start, a wrong guess can still cost a proof. That is a [known issue](../../docs/known-issues.md#halts).
