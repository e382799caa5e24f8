# Dated payouts, and the limit on records

> Area: state. A payout's date is the one in its name, so its records can end. The operators set the limit on records.

## The problem

A payout's id was remembered for good, so that it could never pay again. That left 88 bytes for each, which strangers could use to fill the free storage at almost no cost.
And an id with padding was refused instead of being cleaned. A record can only end if the payout itself says when it is too late.

## Where the date comes from

| option | |
|---|---|
| today, unless given | a run after midnight, or after 35 days, is another payout and pays again |
| a required date beside the name, hashed into the id | every program breaks. Whoever writes `--date $(date +%F)` pays twice, and so does a payout of version 4 that is finished with a date |
| a required date beside the name, which must match the first row's | safe, but every program still breaks |
| **the date that is in the name** | chosen |

The manual's examples were already `salaries-2027-01` and `wages-2027-01`. One name always gives one date, so "at most once under one name, ever" still holds, with no new field or flag.
The ledger sees only the name's hash, so a row carries the date in 2 bytes. A false date harms only the payer who signs it. The price is that a name such as `wages` is refused, and that the rule
for finding a date can never change to give a later one.

The keys of the records did not change, and the date counts only for a payout's first row. So a payout that began under version 4 goes on under its old record, with or without a date, and no client has to know which it is.
Those old records stay for good: the names may hold any date.

A client could refuse an undated id by itself. But a node that hid a payout of version 4 would then make its payer add a date, and pay again. So the ledger declines such a row, with a proof, and the client sends one row to get that.

Executing a row took 6.1 to 6.3 µs without a date and 6.8 to 7.0 µs with one (`BenchmarkExecutePayoutRows`, three runs on a busy machine). No other payment runs any of this.

## The limit on records

It was a constant of 8 GiB. The genesis or an act now sets it, and the free allowance halves with each 64th of it, as it did with each 128 MiB. A payment that writes a record reads one more field, and divides by it.

It stops at 16 GiB. The index of records has 32 bits for a place, which reach 64 GiB of log. Half of a log can be dead, and the standings of small owners can take nearly as much as their records.
Wider places would cost memory for every record, and all of them are in memory anyway. Beyond this, records have to go to disk.
