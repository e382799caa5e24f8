# One checker of histories

> Area: testing. The audit's planted lies against `lab/check`, the rules that were ported, and what its deletion cost.

## The problem

`audit/` was a second checker with its own ledger, load and launcher: 6,180 lines, written from the documents alone. Every change of format had to be written into it,
and version 5 changes the header, refunds, declines, keys and payouts at once. Its tests also took 225 s in series, and two of them failed by chance.
Commit 01de7036 has all of it, with its report and its list of promises.

| option | cost |
|---|---|
| Keep it, and write version 5 into it | A third ledger for each later change. Its authors would be the builders, so it would stop being independent |
| Keep it for version 4 only | It would check no new chain |
| **Port what only it catches, and delete it** | One independent reading of the specification is lost. The SDK and the vectors still pin the bytes |

## The lies

The audit proved its rules by planting lies in a real record. The two checkers share no format, so each lie was planted again in `lab/check`'s invented run.
These were caught already, by the plant that is named. A star marks one that a second reading added, because the first had named a neighbour's:

| the audit's lie | plant |
|---|---|
| a final receipt at another place; a changed header; too few votes; a halt | false receipt; forged header; minority; halt |
| a cut sub-block; reversed sub-blocks; repeated sub-blocks; a later slot | cut sub-block\*; reversed sub-blocks\*; repeated sub-block\*; late sub-block |
| a false balance, state root or payer's signature; a decline called paid | false balance; false state; forged payment; decline called paid\* |
| another supply or other operators in the genesis | `TestAnAlteredGenesisDoesNotPass`\* |
| a missing partial block or final event; missing receipts; an old status | gap; skipped final; missing receipt; old status\* |
| a changed hash; a needless revocation; an unsigned header; a false list of revoked receipts | silent switch; needless revocation; unsigned header\*; long list\* |
| refused, expired or dropped although paid; no verdict | refused but paid; expired but paid; dropped but paid; final never reported |
| a needless refusal; a valid payment or act called invalid; an acceptance for other bytes | overloaded within capacity; early expiry\* and good act refused\*; split sub-block |

These were not, or had a rule that no plant and no question of the load reached. `probes_test.go` has their plants:

| the audit's lie | what was missing |
|---|---|
| a stream that stops for good | A history did not say when a subscription ended. It does now. Before that, 1.5 s of silence is a finding, and so are 5 s without the locks that its node has |
| an empty proof of a receipt | Replies were recorded without proofs |
| a false proof of a balance | The rule existed, but the load never asked for one. The held amount was not compared either |
| a false supply or unit in `kestrel_governance` | Nobody asked |
| evidence against a validator | Nobody asked |
| `not_before` ignored | Nobody asked |
| `pending` from a stale node | no rule |
| an answer from an empty disk that calls itself stale | Being stale excused everything |
| an invalid payment accepted | It was caught only if it reached the chain |
| a payment that misses the next block | Only the sub-block's own last slot was checked, which its lane chooses |
| `overloaded` during an outage | Any fault excused any refusal. With `--strict`, only one that takes capacity away now excuses this one |
| a receipt's time; an epoch that outlasts its act | The rules existed, without plants |

## Wrong guesses

- Comparing the governance by its hash missed the false unit: the hash leaves the unit out until an act or the genesis has set it. The check now compares the JSON.
- The first rule on silence judged every gap between events. It repeated each finding about a late verdict, so it judges only the end of a subscription, as the audit did.
- Silence was not the whole of the audit's rule, which went by locks. A stream of stale heartbeats from a node that had gone on still passed.
- The load first asked with `not_before` after its other rare questions, one of which can wait for seconds. By then any node had got there.
- The false proof of a balance was at first an empty one, and no true one passed beside it.

## What is lost

The audit's load raced freezes, seizures and changes of unit against payments on real processes. Now only the simulator does that, and the tests of real processes use each once.

Its clients also did what the load does not. Only the tests of single packages cover these now, without faults on real processes:
quiet subscriptions, and `kestrel_block` at every node during a run. The load copies the chain once, at its end.

Three of its rules had no lie in a real record, and were not ported: that an overloaded validator refuses within a slot,
that `overloaded` needs a measured rush when the load is not known to be within capacity, and that a current node never says `pending` after 1.5 s.
The checker times the first verdict that any client hears.

Its test of silence ran real processes behind proxies. The load's `TestWalletsAndSubscribersLeaveSilentConnections` and the checker's
`TestALossOfPowerOnAllExplainsASilence` now hold one half each, and no test joins them.
