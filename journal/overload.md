# Refusing early without knowing the capacity

> Area: speed. The first gate: no configured capacity, and signature checks do all the waiting.

**The problem.** Under overload a validator must refuse at once, and within capacity refuse nothing. Capacity depends on the
slowest validators of the majority, on their neighbours, and on the traffic, so it cannot be configured. Load can step from
nothing to four times capacity in an instant, and an accepted payment has 500 ms to get in.

Figures are single runs of 6 to 12 s with 3 million accounts, on one 32-core machine that other work shared, unless they say otherwise.
With 40 validators its capacity was about 14,000/s.

| step | what happened |
|---|---|
| 1. Backlog is the age of the oldest unchecked sub-block | 720 false refusals at 5,000/s: any hiccup of the machine looked like overload. |
| 2. Backlog is the waiting work at the recent pace | At 70,000/s (quiet machine): collapse. 40,540 dropped, verdicts up to 22 s. |
| 3. Signature checks at a lower thread priority | At 56,000/s: 9,735/s final, 34 dropped, verdicts up to 2.2 s. |
| 4. Count work that a starved thread has taken but not done; estimate the capacity | 12,457/s, 445 dropped. The limit swung from nearly shut to far too wide about once a second. |
| 5. Lanes tell each other their demand | 14,211/s, nothing dropped, verdicts up to 1,142 ms. |

**Why step 2 collapsed.** With every processor busy, the queue formed everywhere at once: in sockets, in the scheduler, in front of the
statuses that were to report it. Validators lost sight of each other, refused as cut off, and wallets multiplied their
sends. Tuning the gate could not help. Step 3 makes the one kind of work that can wait do all the waiting.

**Why step 4 swung.** Each gate guessed from observed rates which lanes wanted more. After a lull every lane looked quiet, and each
gate gave its own lane all the room that the others seemed to leave. With the demands known, the level is a plain sum.

**Wrong guesses.**

- *That signature checks are always the limit.* With 4 validators, or on large hosts, it is the one goroutine that executes. At
  150,000/s it dropped 35,651 payments while the gate saw no backlog. The gate now also counts how long appends and events wait for that
  goroutine, and what lies unproposed in the pool; a proposer sends each partial block before it stores it. At 180,000/s nothing was then
  dropped. On separate hosts a ceiling was needed too: see [separate-hosts.md](hosts-before-0.2.md).
- *That overload comes through the door.* The first collapse, at 110,000/s, spent 28% of the machine on status look-ups: each decoded a whole
  stored partial block to return one receipt, and late answers brought more look-ups. Receipts are now stored in runs of 256.
- *That a backlog means too many payments.* An independent review paused a validator, which then admitted 20 a second for 5 s. A pause is
  no longer counted, and the chain is always offered 2,500/s.

- *That making the gate calm was free.* After the cure for pauses, and a higher alarm for slow starts, a fourfold step dropped 301 to 1,916 payments again: the
  gate waited for peers' statuses that the flood was delaying. A validator's own backlog now counts in full once 4,096 signatures wait. Three runs then dropped nothing.
- *That a full pool means overload.* A validator back from a partition holds seconds of sub-blocks that are long since in the chain. On 40 hosts a second review saw
  93,000 purchases refused after such faults; not counting a validator's own backlog while it is behind left 762. After a lost majority it still happens.

Each cure had added a special case, and the slowest verdicts still took over 2 s. This gate, last in 7ce3351, was [replaced](capacity.md).
