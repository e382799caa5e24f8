# Passkeys

> Area: state. A P-256 key endorses a one-off send key, so a tap needs one prompt. What a fifth of such payers cost.

Phones' secure chips and passkeys sign only with P-256, and ask their user each time. But a payment is signed for one lane, and a client
that hedges or fails over signs again. A second prompt, some 100 ms after the first, would make both useless.

## One prompt

| option | extra bytes | |
|---|---|---|
| Turn hedging off for such keys | 0 | A failed lane still prompts again, and the slowest taps get slower. |
| Sign the purchase without its lane, as a transfer does | 0 | Whoever sees the payment can send it through every lane, against its payer's share of each. A refusal no longer speaks for one send. |
| Sign a Merkle root of one secret for each lane | about 250 | Larger, and a second send through a lane has the same bytes. |
| **Endorse a one-off Ed25519 key, which signs each send** | 96 | Lanes, nonces, refusals and the checkers are unchanged. It adds one batched check. |

Only the last was built. The signer keeps an endorsement for a minute, so paying the same purchase again does not prompt either.
In Chromium, a tap whose first two sends were swallowed raised the authenticator's counter by one.

## WebAuthn

- **No JSON parser is part of the protocol.** Client data begins with its type and challenge, so payments leave those 81 bytes out and validators put them back.
  The rest is carried unread, which admits the members that browsers add. Searching the text would also admit clients that order the members
  differently, but could match a nested member. Only Chromium was tried.
- **User verification is required.** The chain is the only verifier, and a thief's own page would not ask for it.
- **Keys are uncompressed.** That costs 32 bytes, and spares each validator a square root.

## Cost

On a quiet machine with 32 virtual cores of an AMD EPYC without AVX-512, at 48fd3dcc, three runs in turn:

| `go test ./chain -bench Schemes` | bytes | µs to read and check |
|---|---|---|
| Ed25519 | 187 | 9.6 / 10.6 / 9.2 |
| P-256 | 316 | 99 / 97 / 94 |
| WebAuthn | 409 | 98 / 102 / 95 |

| `kestrel bench --validators 4 --rate 60000 --duration 8s --accounts 200000` | a validator's µs a payment | p99 to paid, ms | refused of 480,000 |
|---|---|---|---|
| plain | 33.4 / 32.1 / 30.6 | 179 / 170 / 162 | 0 |
| `--p256-percent 20` | 57.8 / 56.5 / 54.4 | never / 702 / 510 | 6,572 / 0 / 0 |

So a fifth of the payers add three quarters to a validator's work. Where processors are the limit, that leaves about 57% of the plain capacity.
These validators shared the machine with the load, and 60,000 a second was already too much for the target wait. We did not search for the highest rate.

On a busy machine with AVX-512 the checks took 4.5 to 5.6 µs and 101 to 119 µs. Admission therefore counts a P-256 payment as 20 signatures.
The standard library's curve takes 97% of the check, so only a vector implementation would help.
A false endorsement costs one check, spoils nobody's batch, and puts its connection on probation like any bad signature.

## What we missed at first

Only the number of payments bounded a partial block. A full one of large passkey payments had 55 MB, and a validator that is behind
fetches it in one message of at most 32 MB. A proposer now stops at 8 MiB of credentials and details.
