# An independent check of 0.4

> Area: testing. Clients' records under faults, lies and an upgrade, judged by a checker that shares no code with the product. It found a false no in captures, and seven lesser faults.

The project's own [checker](checking.md) was written beside the code that it judges. So a model that wrote none of Kestrel listed what the brief and the manual promise, recorded what clients sent and got back while nodes failed, and judged that record.
It built on an earlier such model's recorder. **This is a model's check, and no outside audit.** The recorder and its checker are not in this repository.

## The promises

Numbers are those of [the README](../README.md#what-it-promises). 1 to 3 and 6 to 9 are also the brief's.

| promise | from | how the record is judged |
|---|---|---|
| Nothing locked or final is lost, and a majority goes on by itself | 1, 10 | Every such receipt and position that anybody was told is in the last chain. Every call ends once the nodes are well. |
| A sub-block is whole, contiguous and in signed order | 2 | The sends of one acceptance stand together or not at all. Receipts are in the order of the signed bytes. |
| No purchase, request, row, refund or capture is paid twice | 3, [payments](../docs/payments.md), [refunds](../docs/refunds.md) | Each payment matches one intention, noted before it was signed. None is both paid and cancelled, or exceeds its sale or hold. |
| Only an authorized key moves money, within its limits | 4 | The checker executes the chain again, and compares every outcome, balance and keyring. |
| No gap, and nothing stale is called current | 6 | Each stream has just the chain's receipts, and reaches a last payment. A current answer is at most 1.5 s old. |
| Every rollback is announced first | 7 | That holds in streams, waits, wallets and tills, and for a subscriber that returns at any other node. |
| A verdict within 1.5 s; refusal in place of loss | 5, 8, 9 | Nothing refused or dropped executes, and nothing after its last slot. Late verdicts, drops and refusals away from a fault are listed, but fail no run. |
| A read node cannot cause a false yes or no | [threat model](../docs/threat-model.md#what-a-client-can-verify), [sliced nodes](../docs/sliced.md) | Every verdict of a library is the chain's. So is all that a sliced node does not call its parent's word. |
| A shop moves home without a gap, and a till settles each tap | [homes](../docs/homes.md), [cards](../docs/cards.md) | The same rules, at sliced nodes of which each has one of the two homes. |
| An index misses nothing, and its webhooks are true | [index](../docs/index.md) | Its histories and deliveries are compared with the chain. |
| Only an account's keys and tokens read it | [privacy](../docs/privacy.md) | Strangers and a neighbour ask for balances, events, blocks, slices and history. A revoked key's stream ends. |
| Old programs work until the switch, and are then told why not | [upgrading](../docs/upgrading.md) | Their calls and stream obey all the rules above, and then end with `too old`. |

## The method

Each run has five validators, three read nodes, three sliced nodes and an index, as real processes on five cores of a busy machine.
A gateway sends 400 payments a second in bursts, among accounts that keep running dry, and repeats a sixth in other lanes.
Beside it the Go and TypeScript libraries race rival refunds, captures, releases, requests, cancellations and interrupted attempts and payouts. Tills in all three languages take cards and restart, over twenty subscribers follow, and a shop moves every two seconds.

| run | what happens |
|---|---|
| minority, links | Nodes are killed, paused, stalled, cut off or made deaf, lose power, and return on old or empty disks. |
| snapshot | The same, among nodes that keep 12 s of history. |
| halt | A majority, or every node, loses power, pauses or is cut off. |
| flood | 8,000 payments a second, a batch of 70,000 at once, and faults. |
| private | The minority's faults, with tokens and logins. |
| liars | Proxies before read nodes, sliced nodes' parents and the index tell 7,000 lies or more, while proposers are cut off. They alter, invent, replay, promote and withhold answers, proofs and events, and send later what they have refused. Many clients have only liars. |
| upgrade | A network of 0.3.0 follows the manual's steps under load from that release's Go library. Meanwhile a proposer is killed and one cut off, two nodes go back, and one loses power. The proposer is killed at the switch. The new library then repeats and rivals the old refunds, links, holds and undecided purchases. |

A seed fixes the accounts and the order of faults, but not the load or the timing.

## The plants

58 faults are planted in copies of the records, one at a time, and the checker must name each. They include a lost payment, a second refund, swapped payments, a silent rollback, a believed forgery, a leak, and a stream that stops or has only heartbeats.
Others are live: a proxy hangs a library's stream for good, one omits receipts, and a caller that checks nothing is lied to. A run fails unless the checker complains of those.

The earlier checker had holes. It took any provisional receipt that did not stand for a revoked one, so a forgery would have passed. It missed a till's false no in one form, did not check the signed order, and timed declines as 'paid'.

## The findings

| | what happened | since |
|---|---|---|
| 1 | **A false no, which could charge twice.** A node called a hold closed, and an honest index called it open. An earlier call of the same capture executed during the library's probe. Go and TypeScript then gave the verdict from before the probe: "the hold is already open", with nothing taken. 26 of 55 staged races. | Cured in 5a737a27: none in over 300. |
| 2 | On a private network, a shop that followed sliced nodes with its key lost its stream for good when it moved, or when its own node was down for two seconds. | Cured in 1c20abee. |
| 3 | A sliced node that lacked a subscriber's account sent `revoked` without its receipts, and without `incomplete`. | Cured in 1c20abee. |
| 4 | A payout gave a row as `paid` with the id of a declined purchase, on one node's word. An earlier run had paid the row, so no money was wrong. | Cured in d8348af6. |
| 5 | A node that omits an event, and passes the next one's cursor, could leave a follower stale for good. If two nodes then dissented, the libraries gave in without a word, with a gap or a rollback. Events are [a node's word](../docs/threat-model.md#what-a-client-can-verify), so no promise was broken. | Cured in 30966a34. The checker now fails on either. |
| 6 | The Java till took the chain's time from one node. A lie of 200 s left its taps undecided for that long. | Cured in 83e209a2. |
| 7 | A private sliced node refused a guardian as `forbidden`, so its client never asked the full node that it listed. | Cured in 79054507. |
| 8 | With no liar, a sliced node that was given a revoked receipt's cursor said `pending` of another home's purchase, which had executed again and was final. The next question got the truth, and no money was at risk. | Cured in bbede686: the node says `unknown`. A wait that outlived its receipt had the same fault. |

Random lies hit the first only once in over 14,000. It took a proxy that always told that one lie to show it, so other such races may be hiding.

No run lost a payment, or moved money twice. All eight runs were made four times, each time on a later commit and with a new seed. The first three failed on these findings.
The fourth, at 9334d764, passed: about 160 faults, 8,000 lies, 350,000 receipts and 1,400 taps, with all 58 plants caught. It did not meet the last finding, which needs a revoked purchase to execute again.

## The upgrade's cost

These are milliseconds until 'paid' at the wallet, with its proof checked: the p99, and the p99 of the worst second. A phase has 150 to 2,200 payments, and a second about 50, so the second figure is about the slowest payment.
The first run shared its cores with another.

| phase | run 1 | run 2 | run 3 | run 4 | run 5 |
|---|---|---|---|---|---|
| 0.3.0, before | 283, 371 | 136, 154 | 144, 166 | 123, 127 | 118, 123 |
| one node at a time | 254, 890 | 136, 258 | 151, 253 | 119, 429 | 121, 282 |
| faults among both releases | 268, 336 | 202, 296 | 176, 389 | 119, 129 | 129, 376 |
| the switch, whose proposer is killed | 509, 655 | 169, 333 | 195, 218 | 226, 239 | 121, 157 |
| afterwards, a majority loses power for a second, and two nodes their disks | 5,623, 6,523 | 4,082, 4,596 | 4,018, 4,531 | 2,822, 2,996 | 4,220, 4,790 |

In each run the old program made about 3,000 successful calls, and was then refused as too old. The new one finished or repeated about 500 of its operations. Nothing was lost, and nothing was paid twice.

## Complaints that were the check's own

Each of these failed a run, and the check was changed. A second model has read the changed checker. It found that each change excuses no more than its case, except that the first also spares the honest nodes of a run with liars.

- A liar can change a receipt's `signer`, which [no proof covers](../docs/keys.md). That is now compared only in runs without liars.
- A receipt that a link's record proves has no index. The checker knew that form only from Go.
- A till leaves a tap alone after an undecided error until it is opened again, as `TapEvent` says. The recorder now opens it again.
- The gaps and hangs of finding 5, at followers that list a liar, failed no run until it was cured. A rollback that a liar hides from a program that has just restarted still fails none.
- Three plants went unnoticed once, because they crashed the checker, changed a record that was already false, or chose a call from before the lies.
- One subscriber asked a sliced node for accounts of another home.

We also reported that wallets did not leave a sliced node for the full one that they listed. That full node was down each time.

Complaints that fail no run were read too. They were calls left undecided while their nodes were down or empty, resets from sliced nodes that had lost their disks, and one stream in TypeScript that took 3.7 s, not two, to say that it was stale.

## Not covered

- The speeds, 40 validators, regions, and partial blocks of over some thousand payments. Promise 5 is judged only by an acceptance's last slot. Faults come so thickly that little time is left in which to judge promise 8.
- Validators that lie, forks, successors, changes of validators, and every act but the switch. A seal is only waited for.
- Signatures and proofs, which the checker leaves to the libraries. The liars speak only JSON to clients, so the compact encodings met no lie.
- Slow, full or damaged disks, and wrong clocks. A loss of power is a kill that drops the database log's unsynced writes, and none of an index's or of 0.3.0's.
- Anything that takes over two minutes, such as the end of a fence, a hold or a key.
- The upgrade of a private network, of archives, or of programs in TypeScript.
- Ethereum, TLS, screening, hubs, buckets, PostgreSQL, the books, recovery by a guardian, and the commands apart from `pay` and `act`.
