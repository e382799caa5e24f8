package load

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/devnet"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
)

// runInMemory has shipped wallets send some rows in so many parts, to nodes that pass each payment to a function.
func runInMemory(t *testing.T, rows []Row, parts int, submit func(*rpctest.Cluster, *chain.Payment, func(api.Acceptance, *api.Error))) *Results {
	cluster := rpctest.StartIn(chain.LatestProtocol, memnet.New(), rpctest.Lanes, rpc.Limits{})
	defer cluster.Close()
	config := Config{
		Network: cluster.Network.Network, Schedule: Schedule{Rows: slices.Values(rows), Duration: rows[len(rows)-1].At + ms},
		Balance: cluster.Network.Network.Supply / rpctest.Accounts, Clients: Shipped, Parts: parts, History: io.Discard, Progress: io.Discard,
	}
	for i, n := range cluster.Nodes {
		n.Intercept(func(p *chain.Payment, reply func(api.Acceptance, *api.Error)) { submit(cluster, p, reply) })
		config.Validators = append(config.Validators, Endpoint{Name: fmt.Sprint("v", i), URL: n.URL, DialContext: cluster.DialContext})
	}
	cluster.Run()
	for account := range rpctest.Accounts {
		funding := cluster.Purchase(account, 0, config.Balance/2)
		funding.Payee = addressOf(account)
		cluster.Accept(new(funding.Sign(config.Network.ID, 0, 0, cluster.AccountKeys[account])), func(api.Acceptance, *api.Error) {})
	}
	start, each := time.Now().Add(5*time.Second), make([]*Results, parts)
	config.Start = func(context.Context) (time.Time, error) { return start, nil }
	var all sync.WaitGroup
	for part := range parts {
		config.Part = part
		l, err := Prepare(t.Context(), config)
		if err != nil {
			t.Fatal(err)
		}
		all.Go(func() {
			defer l.Close()
			l.Offer(t.Context())
			l.Drain(t.Context(), time.Minute)
			each[part] = l.Stop(t.Context())
		})
	}
	all.Wait()
	sum := NewResults()
	for _, results := range each {
		sum.Merge(results)
	}
	return sum
}

func addressOf(account int) chain.Address { return devnet.AccountKey(account).Public().Address() }

func rowOf(number int, at time.Duration, payer, payee uint32, amount chain.Amount) Row {
	return Row{At: at, Order: Order{Number: uint64(number), Payer: payer, Payee: payee, Amount: amount, First: at, Rows: 1}}
}

func TestAShippedWalletHasEachDeclineAndExpiryProven(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const paid, lost, newcomer = 1, 2, 100
		rows := []Row{rowOf(0, 0, 0, 1, paid), rowOf(1, 0, 2, 1, lost), rowOf(2, 0, newcomer, 1, paid)}
		r := runInMemory(t, rows, 1, func(c *rpctest.Cluster, p *chain.Payment, reply func(api.Acceptance, *api.Error)) {
			if p.Amount == lost {
				rpctest.Lose(p, reply)
			} else {
				c.Accept(p, reply)
			}
		})
		if r.Paid != 1 || r.Declined != 1 || r.Dropped != 1 || r.ProofsWanted != 2 || r.ProofsChecked != 2 {
			t.Errorf("%d of %d proofs were checked, for %+v", r.ProofsChecked, r.ProofsWanted, r.Counts)
		}
	})
}
