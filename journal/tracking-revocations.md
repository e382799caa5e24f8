# Telling a wallet that 'paid' was taken back

> Area: clients. A question about a payment carries a cursor, so a wallet hears of a revocation.

`Track` yielded a provisional receipt, and then asked the node to answer once the purchase was locked. If the receipt was revoked, the
node's wait went on until the purchase executed again. An independent review saw a till show 'paid' throughout, while a subscription
on the same node had reported `revoked`. I weighed three options on paper.

- **Take `pending` after `provisional` for a revocation.** This needs no change to the API, but it is wrong both ways. A node that is merely behind
  also says `pending`, and a purchase that executes again between two questions never shows as pending at all.
- **Open a subscription for each tracked payment.** It is exact, but a connection may have only 256 of them, and each wallet would be sent every partial block's position.
- **Give the provisional answer a cursor, and accept it in the next question.** Chosen. Any node can already tell whether a subscriber's cursor is
  behind, ahead or on a replaced branch. The same test now sets `revoked` in the answer and ends the wait, so the two ways of watching agree.

A revocation nearly always follows a partition, during which the wallet's node is stale, and a stale node ends every wait at once. A wallet with no other node
would have paused for up to 600 ms between questions, and heard of the revocation that much later. So it may now ask a stale node to keep waiting, with `while_stale`.

The tests in Go and TypeScript cut two of five real validators off while purchases flow through one of them. They fail if a receipt ever moves to
another partial block without a revocation in between. Both failed with the earlier clients.
