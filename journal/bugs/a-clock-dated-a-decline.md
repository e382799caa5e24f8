# A clock said whether a decline was new

> Area: clients.

**Found by** reading, and shown by an expected-failure test.

**How it showed.** A request's first attempt was declined, and a second one paid. A lying node then gave a later call the first decline, an invented acceptance and an early time, and the call said that it was safe to pay afresh.
That worked if the device's clock was slow, or the decline under 1.5 s old. With a fast clock, honest declines were undecided.

**Cause.** A decline rules out earlier attempts, and not later ones, so it answers for its request only while it is news. All wallets begin a brief request with the same purchase, and only clocks told whose decline that was.

**No rule can date a shared attempt.** Take a call whose attempt is declined now, and the same call a little later, with a clock that is slow by as much, after another attempt has paid. The attempt's id is the same,
and a receipt holds nothing else that the caller has chosen. So a node can give the second call every byte that the first got, at the same delays. Whatever says no to the first says no to the second.
Proofs give a client lower bounds on the chain's time, and it needs an upper one. Only a receipt of something random that it has just drawn gives that.

**Fix.** A decline answers for an open request only if the caller drew the attempt's random `retry`, and the attempt names a fence.

| call | after the decline of any other attempt |
|---|---|
| `PayRequest`, `kestrel tap` | makes such an attempt |
| `Pay` | sends a withdrawal, and then returns the first decline |
| `Relay`, `ResolveAttempt` | is undecided, since it has no key |

`PurchaseFor` and `ReadCard` now draw the retry of every attempt that names a fence. They had counted it at brief requests, so that a node could foresee the fence. The client remembers what it has drawn,
and the first call that pays it may report its decline. That no covers all that was signed before the attempt was drawn.

| option | why not |
|---|---|
| Draw the first attempt too | Wallets of 0.4.0 take the shared attempt's decline for a no because no other exists before it. This would give them a false one. |
| Date the call by a throwaway key's declined purchase | Sent afterwards, it is later than the decline too. Sent first, it costs every payment another. |
| Wait for the request's expiry | Up to a minute at a gate. |

**Cost.** A first decline at a brief request takes two attempts: twice the time, a second prompt, and a second decline in the histories. A gate needs a second tap. Payments that succeed do nothing more.
On a chain before version 5, which has no fences, `PayRequest` still goes by its node's time (`TestKnownIssueBeforeVersion5ANodeCanPassOffAnOldDecline`), and the others are undecided. The load stops its Go clients at the first decline, so it does not measure the withdrawal.

**Tests.** `TestNoClockLetsANodePassOffAnOldDecline`, `TestAFastClockLeavesNoDeclineUndecided`, `TestPayRulesOutTheAttemptsThatFollowedAnOldDecline`, and "no clock and no acceptance makes an old decline news" in `request-pay.test.ts`.
