# No money for the zero address

> Area: clients. The door refuses a payment to the zero address, and the ledger voids it.

**The problem.** An independent review paid the zero address. The payment was accepted, and the money was lost. That address is what a Go program has when it forgets
to set the payee, and in receipts it also stands for the missing side of an issue or a redemption, so the explorer called such a payment a redemption.

**Options**, weighed on paper. A check in the clients misses Ethereum wallets and other languages. A new reason for a decline would use up the id, for
something that the door can see without any state. So it is treated as an amount of 0 is: the door refuses it, as `zero_payee`, and the ledger voids one that a lane let through.
Transfers, issues and requests already had rules that make them malformed, and this is one more. A genesis cannot fund the address either.

A transfer of nothing to the zero address is still allowed, because Ethereum wallets use such transfers to give up a nonce.

**What it turned up.** The project's own tests made the mistake: five orders in the clients' and the end-to-end tests had no payee, and one payment in seven of the checker's flawless run went to the zero address.
Any other address that nobody owns still loses the money, and only a checksum guards against that.
