# Keeping accounts private

> Area: clients. One table of who may read what, logins that work at one host, and what proofs and errors gave away.

**The problem.** A trial as a payment processor read a shop's sales and an employer's salaries from a read node, without a token. A closed node's tokens each read everything.
Closing nodes is no cure, since any stranger must be able to pay. [Privacy](../docs/privacy.md) describes the result. Only the chosen options were built; the others were ruled out by reasoning.

## Where the rule lives

| option | verdict |
|---|---|
| Each handler checks | A new method would be open until somebody remembered. |
| Filter the answers | A hidden record would read as absent, and a payout would take its rows for unpaid. |
| **One table by method, over the question** | A method without a row is refused, and a test names it. A refusal cannot depend on what exists. |

## How a key shows itself

| option | verdict |
|---|---|
| Answer the node's challenge | A round trip, a passkey's prompt at each connection, and a dishonest node can pass on another's challenge. |
| Bind to the TLS session | Browsers cannot, and proxies end TLS. |
| Log the connection in | State to keep in step with every redial, and nothing for HTTP. |
| **A signed login for one host, sent with the call** | No round trip and no state. A server must know its own names. |

A login is signed as a payment that cannot execute. So no signer needed a new method, and a passkey's one endorsement serves all hosts, as it serves all lanes.
The host is bound by only 64 bits, but they are hashed with a salt that is drawn after an attacker has chosen its name.

## What reading the code turned up

| leak | cure |
|---|---|
| A balance's proof has a page of 16 accounts, and a record's has 16 records with holds' ids. | Refused to limited callers. Hashing each row alone would not help, since a balance can be guessed; salted leaves would need a new state root. A payout now proves each row instead. |
| A send was denied for its key before its signature was checked. Anybody could probe a budget, or see a stop. | A denial needs a good signature. |
| A lane checks an act's version before its signers, which told how often an account was frozen. | The signers are checked first. |
| A payout's row is keyed by a hash of guessable terms, and its record leads to the receipt. | The caller names the rows' owner, and must be able to read that. |
| `kestrel_act` counts from 0, and so listed every issue and freeze. | It needs the subject's account. |
| `eth_estimateGas` quoted the balance, and `eth_getTransactionCount` paused after each sale. | Neither looks at a balance that the caller may not read. |
| A mandate is the merchant's key on the customer's account. | A key with listed payees cannot read. |

Ethereum's blocks are the one answer that is filtered and not refused: libraries read them for the fee and while they wait, and report an error as a failed payment.

## Costs

On two cores of a busy machine, one run each.

| | |
|---|---|
| checking an Ed25519 login (`BenchmarkCheckLogin`) | 52 µs, so by calculation 1.3 s of one core for 25,000 subscribing tills. A till that waits for its request needs none |
| a group of 50,000 (`BenchmarkGroupOf50000`) | 99 ms to read after a change, 1.2 ms each second otherwise, and 0.35 µs for a look-up |
| `kestrel payout` of 10,000 rows | 7.4 and 7.7 s at a private read node with a rate of 5,000; 7.9 s at an open validator. The command's own pace sets both |
| `kestrel statement` of 20,001 rows from an index, by a login | 1.0 s |
