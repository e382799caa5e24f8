# A dry run stated a node's word as fact

> Area: clients.

**How it showed.** A client's only node hid a payout's records. The dry run then called a paid row `unpaid`, just as it would a true one. If the node hid only the rows, the refusal said that the file had changed.

**Cause.** Records lie in [a log](../records.md), which cannot prove an absence, and the results did not say what they rested on.

**We looked for a proof first.** These were weighed by argument, and none was built.

| option | what it would prove | what is wrong with it |
|---|---|---|
| Count: the payout's proven record has just as many rows as are proven paid | that the others are unpaid | It says nothing if the node denies that record. |
| Payout ids in the trie of lasting requests | that none has begun | Anybody can test "salaries-2027-01" against a page. A salt must be the same for all of the payer's keys, and for a passkey there is no such secret. |
| A record for each payer that lists its open payouts, with a flag in its standing | the same, and shows strangers nothing | It bounds a payer's open payouts, and lacks those from before the switch. |
| Send a row that cannot be paid, for the ledger's decline | all of it | It is no dry run: it shows in histories, and needs a signature. |

The first three share a fault that no format mends. A proof holds as of its block, and an only node chooses that block: it can show the chain as it was before the payout, and tell that time too.
A purchase escapes this by its expiry, after which "not paid" stays true. An open row has none, and the device's clock is no witness. Only a fresh send makes the ledger answer about now, and that is the real run.
Private nodes also withhold proofs of records. So the poll of two nodes would stay beside any of them.

**Fix.** Nothing unproven is stated as fact.

- A dry run marks as `unproven` each unpaid row, and each paid one that it has only from the poll. The command counts them, and says to pay them only under the same id.
- A refusal as changed says what the nodes found, and that they may be hiding the rest. A dry run that refuses an id's date says that the payout may have begun, and no longer advises another id.
- "Closed" stays true once it is, so it can be proven. It now takes the time from a final block, and its poll is deleted.

**Cost.** No new call. The states keep their names, so existing programs work as before.

**Version 5's proofs of absence do not reach.** They cover the purchases of a closed second, and paid links. A row's purchase has a random salt and its run's expiry, so a later run cannot name it.

**Left open at first, and [since closed](a-dry-run-miscounted-its-witnesses.md).** The command's summary no longer says "unpaid" but "to send", which is true whatever the node hides. In JSON, the results file and the libraries the state is still `unpaid`, with its mark.
A hidden payout looks just like a new one, so another name would change every first dry run. Version 0.3.0 documents that a dry run calls rows unpaid on an only node's word, and a program that skips the real run when it counts none would stop paying wages.

**Test.** `TestADryRunMarksThePaidRowsThatItHasNotProven`, `TestAnOnlyNodeGetsNoPayoutCalledChangedAsAFact`, and their like in the SDK.
