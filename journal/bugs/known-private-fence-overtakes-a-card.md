# A fence that the till cannot read overtakes a card

> Area: clients.

**Still open.** No money is lost, and each decline is true.

**Found by** an independent test of the cards.

**How it shows.** On a private network a payer is declined at a printed code through one device, and taps a card at another. For 90 s those taps are declined as `overtaken`. A request for the one order is not affected.

**Cause.** A code's fence is shown only to the payer's keys, since its id is public. A card cannot log in, and a till knows only the fences of its own declines.

Three cures were reasoned through, and none was built.

| cure | why not |
|---|---|
| Show the fence to all | Anybody could ask who was declined at a shop. |
| Have the card sign a withdrawal and a tap that names its fence | The till must save both, and send them in order, through restarts and revocations. It would also call off the payer's own undecided use. |
| Give the standing fence with an `overtaken` receipt | The likeliest. It needs a new member in the JSON and compact answers, and sliced nodes would have to ask a parent for it. The first tap would still fail. |
