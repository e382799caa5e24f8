# A successor set chain time back, which revived expired keys and undid a recovery

> Area: finality.

**Found by** independent tests of the ledger and of recovery.

**How it showed.** Chain time was an hour or two ahead, the chain was ended, and its successor began on right clocks. An expired key paid again, and a stolen key that a guardian had replaced emptied its account.

**Cause.** The floor of chain time came from the head's slot, and every origin has slot 0. So a successor's first start believed the wall clocks, although its ledger judges keys, recoveries, holds and payouts by the date.

**Fix.** Until a successor has a partial block, the latest base among its ancestors stands in for the head. Its first start is then an ordinary cold start, with the floor and with the ceiling of `max-clock-jump`. No rule of the ledger changes, so a successor that has already begun too early still verifies.

**Cost.** A successor that begins over a day after its base needs a longer `max-clock-jump`, as any cold start does. Bursts are no slower: on 32 cores, `kestrel bench --validators 4 --regions --rate 25000 --duration 7s --bursts 2500/1s` gave a paid p99 of 210 / 220 / 194 ms at b0cc8ea0, and 195 / 207 / 225 at 326af735.

**Test.** `TestASuccessorsTimeGoesOnFromItsBase`.
