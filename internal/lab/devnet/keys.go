package devnet

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"runtime"
	"sync"

	"kestrel/chain"
)

// AccountKey returns the key of a devnet's account. Anyone can derive it, which
// lets a load generator on another host pay from it, and makes it worthless.
func AccountKey(index int) chain.PrivateKey { return chain.NewKey(AccountSeed(index)) }

// AccountSeed returns that key's seed, in a hundredth of the time.
func AccountSeed(index int) [32]byte { return deriveSecret("account", index) }

// Operators is the number of a devnet's operators. Any three of them can approve an act.
const Operators = 4

// OperatorKey returns the key of an operator of the devnet with this name. It is as public as an account's.
func OperatorKey(network string, index int) chain.PrivateKey {
	return deriveKey("operator of "+network, index)
}

func validatorKey(network string, index int) chain.PrivateKey {
	return deriveKey("validator of "+network, index)
}

func deriveKey(owner string, index int) chain.PrivateKey {
	return chain.NewKey(deriveSecret(owner, index))
}

func deriveSecret(owner string, index int) [32]byte {
	label := append(append(make([]byte, 0, 64), "kestrel devnet "...), owner...)
	return sha256.Sum256(binary.BigEndian.AppendUint64(label, uint64(index)))
}

// openingAccounts derives every address on all cores: one core takes a minute for three million.
func openingAccounts(ctx context.Context, config Config) ([]chain.Account, error) {
	accounts := make([]chain.Account, config.Accounts+config.EthereumAccounts)
	onAllCores(ctx, len(accounts), func(i int) {
		if accounts[i].Balance = config.Balance; i < config.Accounts {
			accounts[i].Address = config.KeyMix.Address(i)
		} else {
			accounts[i].Address = EthereumAddress(i - config.Accounts)
		}
	})
	if config.LaterAccounts > 0 {
		accounts = append(accounts, chain.Account{Address: treasuryAddress(), Balance: config.Balance * chain.Amount(config.LaterAccounts)})
	}
	return accounts, ctx.Err()
}

// onAllCores makes the calls for 0 to count-1, unless the context ends first.
func onAllCores(ctx context.Context, count int, call func(i int)) {
	workers := runtime.GOMAXPROCS(0)
	var all sync.WaitGroup
	for w := range workers {
		all.Go(func() {
			for i := w * count / workers; i < (w+1)*count/workers && ctx.Err() == nil; i++ {
				call(i)
			}
		})
	}
	all.Wait()
}
