# Account keys

> Area: state. A payment without authority is void, the header commits to signers, and only what gives authority names a version.

An account was one key. In a trial of 248c536e, a till that could refund was emptied in 118 ms, a lost phone lost its money, and a subscription meant holding the customer's key.
[keys.md](../docs/keys.md) describes the result. The options below were weighed on paper unless a figure is given.

## A signer without authority

Anybody can sign for any account, and a request's id is known to all who see its code. So what happens to such a payment must not touch the purchase.

| option | verdict |
|---|---|
| decline it, with a new reason | A stranger could use up the id, and the till would show a decline |
| make the sub-block invalid | One revocation would spoil up to 1,024 payments |
| void, with the reason in the receipt | The previous release's Go client cannot decode an event with an unknown reason. Nodes would also have to index void receipts, for a wallet to find its own |
| **void without a reason, and refuse the send with one** | Chosen. Execution and the API call the same function, `chain.CheckAuthority` |

Two traps followed. A hedged send finds the budget used up by its own twin, so the node looks for the purchase's receipt after a denial and before it answers.
And a node may lag behind the one that showed the authorization, so clients believe a denial only once it has lasted 200 ms, or 2 s while another send is open.
The first version waited those 2 s even after that send was known to be dropped, and the loser of a race heard after up to 3.3 s.

## Where the signer is committed

Read nodes execute receipts without signatures, and must charge the same budget as the validators. So receipts need the signer, and a relay must be unable to change it.

- **In the receipt's leaf** is the obvious place. But an old till could then verify no payment by a phone's key: the customer would have paid, and get no goods.
- **In the id** is impossible, because a second key must be able to pay the same purchase.
- **Only under the state root** would let a relay corrupt a read node's ledger, to be noticed a block later.
- **In half of the header's `contents`** was chosen. Old clients treat that field as opaque. It costs no bytes, and leaves each half 128 bits against second preimages.

The price is that a receipt's proof does not prove the signer.

## Replays

A change of keys is a purchase, so it executes once and lives for a minute at most. That is not enough: an authorization can be held back, signed again, revoked, and then released.
A tombstone for each revoked key would block a deliberate second authorization for a minute. Instead the keyring counts its changes, and whatever gives authority names the count.
Revoking, stopping and objecting name none, or a thief could fend them off with other changes. The price is that one account's authorizations go one at a time.

## Managers, lock-outs and guardians

A manager can give or revoke only what it has itself. Budgets do not fit that rule, since ten keys with one budget each have ten. So a manager can have none.
An account must keep a key with all rights and no limits. Forbidding an owner key to revoke itself would also catch a mistyped successor, but not let a wallet hand its account over in one sitting.

The chain cannot tell an owner from a thief with an owner key. If that key could end a stop at once, stopping would be useless, and if never, a guardian could hold the account for ever.
So replacing the guardian of a stopped account takes the delay. A recovery completes by the clock, when the keyring is read, so it needs neither a second command nor a sweep.

## What was missed at first

- Legs to the account itself were free of the limits. A limited key could then have paid its own shop's requests.
- A capture's parts can go anywhere, so those that the hold did not name count as spending.
  That still let a key with only the right to capture, and no limit, give a thief 99.99 of a hold of 100.00. Such parts now need the right to pay.
- An issuer's acts bypassed its keyring, so a revoked first key, or a stopped or frozen account, could still issue money. They are now declined, and not denied:
  no other key can sign them, and a decline uses up the version, so that what was signed during a stop cannot be sent again after it.
- Removing a guardian named the count. A guardian that repeated its stop 150 times a second kept the owner's removal out for all of a 20 s trial. A removal now takes any count.
- A key with a budget could tie up the whole balance. Payouts of a millionth leave records, and each 2 KiB beyond the free ones makes the account keep a reserve. Such a key can now raise that to two at most.
  It can still fill the free ones.
- An Ethereum account could sign nothing but transfers, and so could never have revoked its key. Hence the scheme that signs a message.

## Cost

Plain payments: `kestrel bench --validators 4 --readers 2 --accounts 200000 --rate 40000 --duration 12s --seed 5`, on 32 quiet cores of an AMD EPYC, alternating.
The other build had no signer in payments or receipts, no hash of signers and no check in the API.

| | processor seconds, whole run |
|---|---|
| without keys | 143.7, 136.8, 134.4, 139.2 |
| with keys | 133.7, 133.3, 132.2, 130.9 |

Keys cannot have made it faster. So two builds differ by up to 4% for other reasons, and the cost does not show above that.

Taps: the Go client paid in turn with a first key and with a key that has a budget, 600 times each at random moments, on four validators that shared two busy cores. These are three runs.

| | median until provisional, ms | 99th percentile, ms |
|---|---|---|
| first key | 69.1, 71.3, 69.5 | 117.6, 118.5, 117.7 |
| added key | 71.5, 69.8, 70.5 | 119.0, 119.0, 117.5 |

Such a payment has 20 more bytes. On one busy core it took 2.9 to 3.4 µs to execute, against 0.2 for a plain one (`BenchmarkExecuteByAddedKeys`).
That was before the ledger tried such payments side by side, and before it stopped loading the owner's standing for a record that keeps its size, which was 14% of the profile.
