# Checks that were changed after they had failed

> Area: testing. A second reading of the checks that were changed after they had failed.

Several checks were changed before 0.2.0 without the second reading that [the rules](../CONTRIBUTING.md) ask for. A model that had not made them has now read each. That is no outside audit.

| change | judgement | now |
|---|---|---|
| b1fbd4ca: both reference ledgers write a budgeted key's record when it changes keys | As strict. They still compare every state root, and a test stages the case. | kept |
| 927769ff: a timely no is a void send's verdict | Right: the send is still timed, against the first true answer about it. | kept |
| f0282d88: the load sends nothing again in its last 2.5 s | Every accepted send still needs a verdict. Purchases have 2.5 s less to be paid. | kept |
| f0282d88: wallets follow a validator while their shop has no node | Weaker: that run no longer shows a read node's slow answers. | a [known issue](../docs/known-issues.md#the-checkers) |
| 6f7c6f5e: twins run under eight seeds, of which four must seal while forked | Stricter about safety. Sealing during a fork is no promise. | kept |
| `TestRunbook` submitted an act again and again | Weaker. | [undone](bugs/checks-that-could-not-fail.md) |
| e4d99c9e, be476a29: loaded weathers and three seeds were held only to safety | Weaker. | [undone](bugs/checks-that-could-not-fail.md) |
| 50a46dc0, 57f72e96, 5b4415ff: the simulator avoids or excuses four halts | Weaker. | [known issues](../docs/known-issues.md#halts) |

The record that made the checkers change their rule for expired holds was not kept, so that change cannot be judged against it. Nor can three runs whose violations were only counted.
