# Overloads and halts on hosts

> Area: speed. What the rules for held payments and lagging lanes do at full size.

## The questions

One machine cannot offer forty validators three times their capacity, nor steal their time as shared hosts do. So only hosts can answer these:
does retail at 100,000 a second pass the strict check when the Go client pays a tenth? Does an overload drop accepted payments, and end with its cause? What do a halt of 20 s and a power cut cost?
The smallest set has a host for each of 40 validators and ten read nodes, and 20 for the load.

## What the fixes cost on one machine

These are alternating runs on a 32-core machine without IFMA, with seeds 77101 to 77103. It lost up to 4% of its time, more in the runs of e9fd2e4a. All the fixes up to 5a87ea49 were timed together, and not each by itself.

    kestrel bench --validators 7 --readers 10 --regions --accounts 1000000 --mix retail --rate 50000 --bursts 2500/1s --busy-shop 0.3 --clients shipped --duration 15s
    kestrel bench --validators 40 --readers 5 --accounts 300000 --rate RATE --duration 10s

| | e9fd2e4a | 5a87ea49 |
|---|---|---|
| retail: 'paid' p99, ms | 206 / 193 / 192 | 194 / 205 / 219 |
| a validator's µs | 36.4 / 34.8 / 32.0 | 35.6 / 34.4 / 35.2 |
| a read node's | 8.8 / 8.3 / 7.3 | 8.8 / 8.4 / 8.6 |
| forty at 6,000: 'paid' p99 | 144 / 145 / 132 | 138 / 146 / 134 |
| forty at 24,000: final p99 | never / never / never | 1,414 / 1,039 / 967 |
| purchases refused | 21,527 / 23,299 / 5,359 | 648 / 0 / 0 |
| accepted and dropped | 8 / 42 / 0 | 0 / 0 / 0 |

No cost stands out from the noise. At the machine's capacity, the earlier commit dropped accepted payments in two runs of three, and the later in none.
