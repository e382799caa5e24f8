package dashboard

import (
	"context"
	"crypto/rand"
	mathrand "math/rand/v2"
	"sync"
	"time"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/devnet"
)

const (
	crowdSize      = 1000
	faucetPatience = 15 * time.Second
)

// A crowd is the accounts that pay for the faucet and the traffic.
type crowd []chain.PrivateKey

// gather derives the crowd's keys when they are first needed. It takes the last
// accounts, and if it can, none of those whose key files a person is given.
func gather(network *devnet.Network) func() crowd {
	return sync.OnceValue(func() (keys crowd) {
		for i, end := crowdAccounts(network); i < end; i++ {
			keys = append(keys, devnet.AccountKey(i))
		}
		return keys
	})
}

// crowdAccounts returns the number of the crowd's first account, and the one after its last.
func crowdAccounts(network *devnet.Network) (first, end int) {
	end = network.Genesis.Opening.Len() - devnet.EthereumAccounts(network.Genesis)
	return end - min(max(end-len(network.Wallets()), 2), crowdSize), end
}

func (c crowd) anyone() chain.PrivateKey { return c[mathrand.IntN(len(c))] }

type faucetRequest struct {
	Account chain.Address `json:"account"`
}

// pour gives an account a tenth of an opening balance, and returns once that is locked.
func (s *Server) pour(ctx context.Context, request faucetRequest) (chain.Amount, error) {
	ctx, cancel := context.WithTimeout(ctx, faucetPatience)
	defer cancel()
	wallet, err := connect(ctx, s.network)
	if err != nil {
		return 0, err
	}
	defer wallet.Close()
	key, amount := s.crowd().anyone(), max(s.network.Genesis.Opening.Balance(0)/10, 1)
	purchase, err := wallet.Prepare(client.Order{
		Payer: key.Public().Address(), Payee: request.Account, Amount: amount, Reference: "faucet " + rand.Text()[:8],
	})
	if err == nil {
		_, err = wallet.Pay(ctx, key, purchase, chain.Locked)
	}
	return amount, err
}
