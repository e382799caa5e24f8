package load

import (
	"context"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/wait"
)

const keyWatchInterval = 100 * time.Millisecond

// keyQuestions are how long after its row another host's key is asked about, until it is confirmed. Its purchases are due from soonestSequel to latestSequel.
var keyQuestions = [...]time.Duration{1100 * time.Millisecond, 2 * time.Second, 3 * time.Second}

// A grant is a row that adds an account's second key.
type grant struct {
	account uint32
	at      time.Duration
}

// confirmedKeys has a bit for each account whose added key is known to be final. Like a real wallet, an account signs with its first key until then.
type confirmedKeys []atomic.Uint64

func newConfirmedKeys(grants []grant) confirmedKeys {
	var last uint32
	for _, g := range grants {
		last = max(last, g.account)
	}
	return make(confirmedKeys, last/64+1)
}

func (c confirmedKeys) has(account uint32) bool { return c[account/64].Load()>>(account%64)&1 == 1 }
func (c confirmedKeys) add(account uint32)      { c[account/64].Or(1 << (account % 64)) }

// checkKey is called for each row just before it is sent. It reports whether the row's signature is still the right one.
func (c confirmedKeys) checkKey(order *Order) bool {
	if order.ByAddedKey && !c.has(order.Payer) {
		order.ByAddedKey = false
		return false
	}
	return true
}

func (c confirmedKeys) noteEnd(p *purchase) {
	if p.Kind == NewKeyOrder && p.outcome == chain.Paid {
		c.add(p.Payer)
	}
}

// watchKeys learns from a node which keys the other hosts have added. A key's purchases go to all shops, and so to all hosts.
func (l *Load) watchKeys(ctx context.Context) {
	for before := time.Duration(0); len(l.survey.grants) > 0 && len(l.shops) > 0 && wait.For(ctx, keyWatchInterval); {
		now := max(l.now(), 0)
		for accounts := range slices.Chunk(l.keysToAskAbout(before, now), api.MaxRecordKeys) {
			if source := choose(l.shops[0].sources, (*node).streaming); source != nil {
				l.askAboutKeys(source, accounts)
			}
		}
		before = now
	}
}

// keysToAskAbout returns the accounts whose questions have become due between two times.
func (l *Load) keysToAskAbout(from, until time.Duration) (accounts []uint32) {
	grants := l.survey.grants
	firstFrom := func(at time.Duration) int {
		return sort.Search(len(grants), func(i int) bool { return grants[i].at >= at })
	}
	for _, age := range keyQuestions {
		for _, g := range grants[firstFrom(from-age):firstFrom(until-age)] {
			if !l.confirmed.has(g.account) {
				accounts = append(accounts, g.account)
			}
		}
	}
	return accounts
}

func (l *Load) askAboutKeys(source *node, accounts []uint32) {
	conn := source.conn(0)
	if conn == nil {
		return
	}
	question, owners := api.RecordsParams{Level: chain.Final}, map[chain.RecordKey]uint32{}
	for _, account := range accounts {
		key := chain.GrantKey(l.address(account), l.added.publicKey(account).Address())
		question.Keys, owners[key] = append(question.Keys, key), account
	}
	conn.Go(api.MethodRecords, question, func(result []byte, err error) {
		var found api.Records
		if err != nil || client.Decode(result, &found) != nil {
			return // They go on signing with their first keys.
		}
		for _, record := range found.Records {
			if account, asked := owners[record.Key]; asked {
				l.confirmed.add(account)
			}
		}
	})
}
