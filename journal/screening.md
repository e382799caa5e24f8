# Screening one's own lane

> Area: clients. Keeping payments out of one's own lane: where the check sits, and what a dead service does.

**Removed.** It made the promise that lanes refuse nothing valid depend on each operator, and no release had it. The commit 41c14f0e has the code.

**The problem.** A processor's validator signed whatever other nodes forwarded to its lane. A trial showed that a proxy in front of it saw none of those payments.

**Where the check sits.** These were weighed, and only the last was built.

| place | why not |
|---|---|
| in the API, before the look-up | It misses forwarded payments. |
| at the door, before the signature | It is cheapest, but anybody could probe the list of payers with unsigned payments, and flood the service. |
| in the lane, on the loop | A call to a service cannot wait there. |
| **after the door's check of signatures** | Those batches of 2 ms become the service's calls, with no second queue. Waiting payments hold room in the lane's window, which bounds them. |

**Two reasons.** A dead service first looked like a case for `cut_off`. But the door holds a payment with that answer and tries it again, so it would have asked the service in a loop.
With `screened` for both, the libraries would either leave a lane for one denied payer, or pay the deadline on every purchase while the service is dead. So they do not hold `screened` against a node, and do hold `screening_failed`.

**A failure refuses by default,** since an operator who screens is bound to. That costs a shopper the deadline and a second send. Passing is a setting.

**The lists** are read by the code for groups, so they take the same files. A binary search of a million addresses is about twenty reads of memory, so a Bloom filter comes first.

A first filter had one bit for each address in 8 MB, and took 280 to 310 ns a payment on a busy machine. Four bits in one word of 2 MB took 190 to 230 there, and 75, 189 and 126 on a quiet one.
A million rows take 4 s to load, with a peak of 712 MB. A service on the same host took the median payment from 70 ms to 87, in 40 payments each on a busy machine.

**What an independent test found.** A hold's parts and a listed payer's key on another account slipped in, and an Ethereum transfer was offered to the same lane until it was dropped. All three are cured.
