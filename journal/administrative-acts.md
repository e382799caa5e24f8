# Administrative acts travel as payments

> Area: state. An act travels as a payment and names the version that it changes; a reserve bounds new accounts.

Partly superseded: [free-accounts](free-accounts.md) changed who keeps the reserve, and [fate-of-an-act](fate-of-an-act.md) how a client learns what became of an act.

**The problem.** Nothing about a network could change after its genesis: not its validators, and not the amount of money. Forty companies need one way to decide
such things, with keys that stay offline. A decision may wait days for its signatures and be sent again at any time, and must still take effect only once.
The replay memory that guards purchases lasts a minute.

**How an act reaches a block.** These were weighed on paper.

| option | verdict |
|---|---|
| A list of acts in each partial block, beside its sub-blocks | Rejected. It needs its own gossip to the proposer, its own root in the header, and its own proofs, stream events and API. |
| A payment to a reserved address, with the act in its reference | Rejected. 27 signatures take 2.6 KB, and a reference has 64 bytes. |
| **A third kind of payment in a lane** | Chosen. Consensus, revocation, proofs, the stream and the history index carry it unchanged. |

The act is wrapped with an unsigned expiry, so it gets an ordinary id, and "dropped" and "expired" keep their meaning for that wrapping. The price is that
one act can have many ids. So a client decides an act's fate by its subject's version and last digest, and a lane holds only one wrapping for each subject at a time.

**Versions.** One counter for all acts would give a total order, but an issuer's hourly business would then spoil every draft that the operators are still signing.
Each subject has its own. An issuer's cap and its issues are different subjects, so the thief of an issuer's key cannot outrun the act that stops it.
For the same reason a lane does not limit acts to one at a time, as first planned: the thief could have held that place in every lane.

**A declined act uses up its version.** Otherwise an issue that was declined at the cap would be public, signed and still valid, and anyone could
send it again after the cap was raised. An act with wrong signatures must not use the version, or strangers could spoil drafts. It is void.

**Size.** An act can be a hundred times as large as a payment, so the limit of 32,768 payments no longer bounded a partial block. A lying lane could have made one
that no read node accepts. Each lane may now have 32 KB of acts in a partial block.

**New accounts.** One funded key could open accounts without end, at a millionth each, and every node holds them all in memory.

| option | verdict |
|---|---|
| A least first payment | Useless alone: the same coin opens one account after another. |
| A fee for opening | It works, but a receipt would no longer explain a balance, and the fee needs a recipient. |
| A limit on openings a second | It only slows the attack, and lets the attacker shut honest newcomers out. |
| **A reserve that each new account must keep,** as on the XRP Ledger and Stellar | Chosen. The number of accounts is bounded by the attacker's money. |

Its cost is that such an account can never be emptied. Accounts of the genesis are exempt, and the devnet's reserve is 0.

**Cost to ordinary payments.** A receipt gains a pointer, and a payment two comparisons. `BenchmarkFollow` (3 million accounts) ran five times on each side of the change, alternately.
Its median was 5.57 µs of processor time a payment before (5.19 to 5.64), and 5.77 after (5.07 to 6.19). The machine was heavily overloaded, so that cannot tell no cost from a few percent.

**Simulation.** In `kestrel sim --weather storm-money`, an issuer keeps sending old acts with fresh ids through several lanes, among all other faults. 5,000 seeds broke no promise;
4,279 of them issued money, and in 4,040 an act reached a block with a version that was not current.

**What went wrong.** Submitting one act twice within a second gave both calls the same id, so both reported that they had made it take effect. The money moved once,
but a program could have booked it twice. The runbook's test found that. A call whose first send finds the receipt already there now reports a repeat.
Two calls that truly overlapped could still both get the receipt, until [a later fix](bugs/known-two-submits-both-took-effect.md).

The list of acts that replaced the operators was first compared by its length alone. But former operators can sign a rival list of the same length, which ends with keys of their own,
and then restart the chain. Reading the code as an attacker found that. A list must now begin with the very operators that the verifier knows. [A second review](attacking-epochs.md) found more in the same place.
