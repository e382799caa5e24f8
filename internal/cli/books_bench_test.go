package cli

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/ports"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
)

var (
	booksPayments = flag.Int("books.payments", 100_000, "how many payments BenchmarkBooks makes")
	booksDatabase = flag.String("books.database", "", "its database, which a later run of the same size need not fill again")
)

const benchMerchants, benchCustomers = 50_000, 1_000_000

func benchAddress(number int) (a chain.Address) {
	binary.BigEndian.PutUint64(a[:], uint64(number+1)*0x9e3779b97f4a7c15)
	return a
}

// tradeForADay is the same in every run. Merchant 0 takes a fee of every tenth sale, and the busiest shop has a twelfth of them.
func tradeForADay(c *rpctest.Cluster) {
	const perBlock = 5000
	draw, node := rand.New(rand.NewPCG(1, 1)), c.Nodes[0]
	shops := rand.NewZipf(draw, 1.001, 1, benchMerchants-2)
	fillDay := func(day, count int, next func(int) chain.Purchase) {
		for first := 0; first < count; first += perBlock {
			c.Slot = chain.SlotAt(time.Date(2020, 1, day, 0, 0, 1+86_000*first/count, 0, time.UTC))
			block := make([]chain.Purchase, perBlock)
			for i := range block {
				block[i] = next(first + i)
				block[i].Expiry, block[i].Reference = c.Slot.Second()+30, fmt.Sprint("order-", first+i)
			}
			node.Finalize(block...)
		}
	}
	c.Slot = chain.SlotAt(time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC))
	issue := &chain.Issue{Issuer: c.Address(0), To: c.Address(0), Amount: 1e10 * chain.Unit}
	node.FinalizeActs(c.Act(0, &chain.SetCap{Issuer: issue.Issuer, Cap: issue.Amount}), c.Act(0, issue, c.AccountKeys[0]))
	fillDay(1, benchCustomers, func(i int) chain.Purchase {
		return chain.Purchase{Payer: issue.To, Payee: benchAddress(benchMerchants + i), Amount: 5000 * chain.Unit}
	})
	fillDay(2, *booksPayments, func(i int) chain.Purchase {
		p := chain.Purchase{Payer: benchAddress(benchMerchants + draw.IntN(benchCustomers)), Payee: benchAddress(1 + int(shops.Uint64()))}
		if p.Amount = chain.Amount(100+draw.IntN(5000)) * chain.Unit / 100; i%10 == 0 {
			p, _ = p.WithSale(chain.Sale{Parts: []chain.Part{{Payee: benchAddress(0), Amount: chain.Unit / 10}}})
		}
		return p
	})
	c.Slot = chain.SlotAt(time.Date(2020, 1, 3, 1, 0, 0, 0, time.UTC))
	node.Finalize()
}

// BenchmarkBooks times the commands for a group of 50,000 merchants, at a real index that has followed a day of their sales.
func BenchmarkBooks(b *testing.B) {
	c, dir, claims := rpctest.StartIn(chain.LatestProtocol, nil, 1, rpc.Limits{}), b.TempDir(), ports.From(0)
	defer claims.Release()
	defer c.Close()
	tradeForADay(c)
	members := []byte("address\n")
	for i := range benchMerchants {
		members = fmt.Appendln(members, benchAddress(i))
	}
	addresses, err := claims.Addresses(1)
	if err := cmp.Or(err, os.WriteFile(filepath.Join(dir, "acme.csv"), members, 0o600)); err != nil {
		b.Fatal(err)
	}
	stopped := make(chan error, 1)
	go func() {
		stopped <- run(b.Context(), []string{
			"index", "--database", cmp.Or(*booksDatabase, dir+"/db"), "--token-file", dir + "/token", "--groups", dir, "--listen", addresses[0], "--node", c.Nodes[0].URL, "--log-level", "error",
		}, io.Discard)
	}()
	b.Cleanup(func() { b.Log("the index ended with", <-stopped) })
	command := func(line string, out io.Writer) error {
		return run(b.Context(), strings.Fields(line+" --index http://"+addresses[0]), out)
	}
	const day = " --from 2020-01-02 --to 2020-01-02 "
	for totals := new(strings.Builder); !strings.Contains(totals.String(), "yes") && len(stopped) == 0; time.Sleep(time.Second) {
		_ = command("totals"+day+benchAddress(benchMerchants-1).String(), totals)
	}
	for _, trial := range [][2]string{
		{"totals", "totals --group acme" + day},
		{"settlement", "settlement --month 2020-01"},
		{"settlement of a day", "settlement" + day},
		{"settlement by the second", "settlement --from 2020-01-02T00:00:01Z --to 2020-01-02T23:44:59Z"},
		{"quiet shop", "statement --format camt053" + day + benchAddress(5000).String()},
		{"busiest shop", "statement --format camt053" + day + benchAddress(1).String()},
		{"balances", "balance --group acme --at 2020-01-02"},
		{"camt053", "statement --group acme --format camt053" + day},
		{"csv", "statement --group acme" + day},
	} {
		b.Run(trial[0], func(b *testing.B) {
			var lines lineCounter
			for b.Loop() {
				if err := command(trial[1], &lines); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(lines)/float64(b.N), "lines")
		})
	}
}

type lineCounter int

func (c *lineCounter) Write(text []byte) (int, error) {
	*c += lineCounter(bytes.Count(text, []byte("\n")))
	return len(text), nil
}
