package record

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"kestrel/audit/wire"
)

// keyholders changes some payers' keys round and round, while thieves race those keys through all lanes, until shopping ends.
func (r *recorder) keyholders(ctx, shopping context.Context, group *sync.WaitGroup) {
	for i, owner := range r.payers[len(r.payers)-4:] {
		name := fmt.Sprintf("%d/keys %d", r.Seed, i)
		till := wire.TestKey("audit till " + name).For(owner.Address())
		r.inFirstRound.Add(1)
		group.Go(func() { shopper{r, name, r.random(4<<40 + uint64(i))}.manageKeys(ctx, shopping, owner, till) })
		group.Go(func() {
			dice := r.random(5<<40 + uint64(i))
			for n := 0; sleep(shopping, time.Duration(dice.IntN(100))*time.Millisecond); n++ {
				thief := shopper{r, fmt.Sprint(name, " thief ", n), r.random(dice.Uint64())}
				group.Go(func() { thief.pay(ctx, till, thief.draft(owner.Address(), r.wallets[0], 1000)) })
			}
		})
	}
}

func (s shopper) draft(payer, payee wire.Bytes, amount uint64) wire.Purchase {
	return wire.Purchase{
		Payer: payer, Payee: payee, Amount: amount, Reference: s.name,
		Expiry: uint64(time.Now().Unix()) + 30, Salt: wire.Bytes(binary.BigEndian.AppendUint64(nil, s.dice.Uint64())),
	}
}

func (s shopper) manageKeys(ctx, shopping context.Context, owner, till wire.Key) {
	const delay = 1
	name, account, guardian := s.name, owner.Address(), wire.TestKey("audit guardian")
	authorize := wire.KeyChange{Code: wire.AuthorizeKey, Key: till.Address(), Grant: wire.Grant{Rights: wire.MayPay, Budget: 3000, Period: 1}}
	round := []wire.KeyChange{
		authorize,
		{Code: wire.SetGuardian, Guardian: guardian.Address(), Delay: delay},
		{Code: wire.RevokeKey, Key: till.Address()},
		authorize,
		{Code: wire.StopAccount},
		{Code: wire.ResumeAccount},
		{Code: wire.RecoverAccount, Key: account},
	}
	var version, recoveryDue uint64
	for n := 0; sleep(shopping, time.Duration(s.dice.IntN(1000))*time.Millisecond); n++ {
		change, key := round[n%len(round)], owner
		if change.Version = version; change.Code >= wire.StopAccount {
			key = guardian
		}
		p := s.draft(key.Address(), account, 0)
		p.Details = change.Details()
		var receipt *wire.Receipt
		for try, over := 0, false; !over && sleep(shopping, 100*time.Millisecond); try++ {
			s.name = fmt.Sprintf("%s.%d#%d", name, n, try)
			payment, lane := s.sign(key, p)
			receipt, over = s.sendForReceipt(ctx, payment, lane)
		}
		if receipt != nil {
			// The till's key stays listed until the recovery is due.
			now := receipt.Time / 1000
			version = wire.NextVersion(version, receipt.ID, change.Code == wire.AuthorizeKey && now >= recoveryDue)
			if change.Code == wire.RecoverAccount {
				recoveryDue = now + delay
			}
		}
		if n == len(round)-1 {
			s.inFirstRound.Add(-1)
		}
	}
}
