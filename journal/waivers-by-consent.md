# A waiver binds only the clients that name it

> Area: consensus. A waiver binds only the clients that name it, and a lane refuses a change that would need one.

## The problem

A waiver lets 21 of 40 validators hand the sealing over, in place of 27. Across it, 8 liars can seal two sides, as a staged test showed. The proof had the waiver in it, but every client was still told `sealed`.
So the operators could lower what that word means for a bank that had never been asked. And one ordinary act, the removal of a dead validator while sealing was paused, could make a waiver necessary without a word of warning.

## Clients

| | |
|---|---|
| Report the waiver beside the level | That was the state. Hardly any program reads such a field. |
| One switch that accepts all waivers | It would also accept next year's, on whatever side of a fork. |
| Name the epoch | Both sides of a fork can have an epoch with that number. |
| **Name the act's digest** | Chosen. That covers the chain, the epoch, its act and its base. |

An unnamed waiver is a pause in the sealing, and no false proof: the node is not blamed, the wait goes on, and it ends as undecided. The missing votes may still come, and nodes then drop the waiver. So a client does not keep a handover that it has refused.
The price is that a chain with a past waiver seals nothing for a client until that is told the digest. An index decides for all who ask it, as it does about everything else.

A waiver still needs 21 votes. With consent it could do with fewer, but that changes a rule of the proof, and was left.

## The lane

A validator can hand over if it is sure of what it has signed, and such a validator also pledges. So the lane needs no new message: it refuses while sealing is paused. That takes five blocks to show, so it also counts its live links.
A validator that fails between the check and the end of the epoch still gets through. No check at a lane can close that.

The override is a bit of the act, so that every signer sees it. Version 4 cannot decode another bit, so `--allow-halt` includes it. In version 5, `--end-sealing` alone keeps the guard against a halt.
