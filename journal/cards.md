# Cards

> Area: state. A stamp keeps a reader from post-dating a tap. What a till that finishes alone still loses.

The protocol let a P-256 key sign once for a purchase, but nothing said what a till sends to a card. A trial till showed three faults. The libraries gave a key 32 bytes to sign blind.
A signature that a reader had collected was paid ten minutes later. And nothing saved a tap, or sent it again, once the card had left. [The manual](../docs/cards.md) has the result.

No real card was tried. The options below were weighed on paper, and only the chosen one was built.

## Post-dating

A card has no clock, so the reader chooses the expiry. In one tap it can collect a signature for each coming day, and so take each day's budget.

| option | bounds | why not |
|---|---|---|
| The card refuses an expiry far from the last that it signed. | nothing | An idle card could not pay, a reader can step it forward, and that then blocks it at honest tills. |
| One signature each time it is powered. | the count, a little | A reader can cycle its field. It costs one bit, so the card does this too. |
| A counter in the key's record: a later tap voids earlier ones. | until the next honest tap | It has no bound for a card in a drawer, writes a record for each payment, and makes two quick taps race. |
| The card checks a validator's signed header. | time | It would need Ed25519, and to follow changes of validators. |
| The card checks the time, signed by its issuer. | time, also in version 4 | Every till would need each issuer's service to be up. |
| The signature covers a recent hash, which execution checks. | time, even against a lying lane | The ledger knows only the peaks of its ancestors, which all merge at a power of two, and a card cannot sign again. So it would need new state in every snapshot, and in the reference ledger. |
| **The signature covers a recent hash, which the lane checks.** | time | Chosen. A lying lane can still take a post-dated tap, but `locked` already assumes that validators do not lie. |

The stamp is in the credential, and not in the terms. So the purchase and its id are what any wallet would make, a second tap is the same purchase, and receipts, the index and stored folders are unchanged.
It needs a scheme of its own, or a reader would drop the stamp and send the signature as a plain one. That scheme can carry only purchases, so even a faulty card cannot be made to log in or to change keys.
The stamp could instead have hidden in a WebAuthn envelope, which version 4 takes. But the card would claim to have verified its user, and lanes of 0.3.0 would ignore the stamp.

A stamp names a locked partial block, because a provisional one is revoked in just the failure that the till must get past. It adds 16 bytes. A lane keeps 1,024 of them, so that a reader cannot make it read its disk for each send.
The limit of 90 s is the longest lifetime, plus 30 s for a till whose node is slow to answer. A later version can move the check into execution without changing cards or tills.

**Several signatures** can still be collected in one visit, but all expire within those 90 s. So they take at most what is left of the key's budget, or two budgets across the end of a period.
On a chain where nobody else pays, later hashes can be worked out. The proposer's signature could not, but `kestrel_status` does not have it.

## Signers that see the terms

Go's `Signer` always had the payment, but `NewSigner` passed on only a digest. The terms could have travelled in `crypto.SignerOpts`, but a key service may compare those with `crypto.SHA256`. So there is an optional method.
In TypeScript they are a third argument, which older signers ignore.

## The till

A tap is a signer, so `Track` does all the sending. The till adds the store, and goes on in the background: with an iterator, a program that left its loop at 'paid' would have left nobody to send again after a revocation.
It refuses a request with under 15 s left, since a tap cannot outlive its purchase.

At first a denied tap was sent again whenever the till was opened. A test on real nodes had `kestrel tap` denied, raised the card's limit and tapped again, and the shop got 20 for a sale of 10.
Forgetting a denied tap would miss one that a lying node had passed on. So the till saves the denial before it reports it, and from then on only waits.
A till that restarted between a provisional receipt and its revocation reported no revocation, since only the receipt's cursor tells a node to. Saving that would put a synced write before every 'paid'.
It was [done in the end](bugs/restarted-till-hides-a-revocation.md), after a cheaper way had proved too weak.
A till could also look for an earlier decline before each tap, but that would put a round trip before every signature. So one that has restarted may repeat a decline.

Times are from the card's answer to a proven 'paid', and include the synced save. A throwaway program used the Go till and five validators on loopback, on 32 cores that also ran the scenario below. Six runs:

| | taps | ms |
|---|---|---|
| all is well | 150 | medians of 53 to 89, and at most 121 |
| its first validator is frozen as the card signs, after three earlier taps | 24 | 38 to 308, and over 300 once |

16 of those 24 took 224 ms or more.

## What is still lost

`kestrel bench --regions --clients shipped --scenario scenarios/region-vanishes.json`, at 3,000 a second on ten validators. The proposer's region and its read nodes first vanish for 12 s, and later are cut off for 12 s. Both outlast a purchase of the load.

| seed | revoked | worth | never final | worth | from payers who had the money |
|---|---|---|---|---|---|
| 26915 | 173 | 5,992 | 5 | 2,500 | 0 |
| 21573 | 142 | 4,319 | 3 | 1,500 | 0 |
| 31890 | 150 | 4,052 | 2 | 1,000 | 0 |
| 17081 | 232 | 5,968 | 2 | 1,000 | 0 |
| 26155 | 113 | 3,613 | 3 | 1,500 | 0 |
| 7044 | 0 | 0 | 0 | 0 | 0 |

The load and the checker count separately, and agreed in each run. Every loss executed again and was declined, and was from a payer whose purchases overdraw its account.
Only the cut revoked anything: vanishing never did, against our guess. In the last run the cut did not either, so that run failed the scenario's own expectation, and shows nothing.

That happened again in 6 of 18 later runs, and in just those the cut fell on the region that had vanished. Its validators were proposing again 4 s after their return, but its read nodes had joined other validators' trees.
So the cut held no read node, and no shop could be shown anything. The other 12 runs revoked 65 to 174 purchases. With the faults swapped, the cut revoked some in all six runs, but then the vanishing can hit an empty region unnoticed.
So the scenario is unchanged, and such a fault now waits for a proposer whose region has a read node behind it. With five validators and one read node, a cut revoked nothing in two runs before that, and 33 and 25 after it.
The scenario itself was then run only at 200 a second, on two shared cores. All five runs revoked some, and two had one violation. The one that we read was a `cut_off` from a validator, a second after it had recovered. The 24 runs before the change, on eight cores each, had none.

These payers are the load's wallets, which follow the libraries' rules for sending again. They are not card tills. The SDK's tests take a real till through a real cut, and require that every tap is paid.
