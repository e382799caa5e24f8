# A drop forgot the hold of a kept capture

> Area: index.

An independent test of the clients placed a hold before a drop's cut and captured it after. A repeat of the capture then exited with 3, although the index still had it.
The sweep spared a payment with a later refund, but not a hold with a later step. It now spares both, at the cost of one more look-up for each swept row with details.
`TestADropKeepsTheHoldOfAKeptCapture` shows it.
