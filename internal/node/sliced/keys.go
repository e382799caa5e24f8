package sliced

import (
	"context"
	"slices"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/limit"
)

const (
	// mostKeyrings is how many accounts' keys a node keeps, and mostLookUps how many it asks its parents for at once.
	mostKeyrings, mostLookUps = 1 << 16, 16
	// lookUpHint is when a client should ask again, and answerLasts how long a look-up's failure holds, or the keys of an account that has left.
	lookUpHint, answerLasts = 50 * time.Millisecond, time.Second
)

// keyrings has the keys of the accounts that show logins. They are a parent's word, since it could show the accounts itself.
// The slices have every change of a member's keys, so each is asked for only once. Those of an account that has left, which may still need its receipts, are asked for again and again.
type keyrings struct {
	node    *node
	lookUps limit.Semaphore
	mu      sync.Mutex
	held    map[chain.Address]*keyring
}

// A keyring is a look-up while it has neither keys nor a failure.
type keyring struct {
	version uint32
	keys    accountKeys
	failure *api.Error
	// until is zero if the keys hold for as long as their version.
	until time.Time
}

// accountKeys is the chain.View of one account's keys.
type accountKeys map[chain.RecordKey]chain.Record

func (accountKeys) Flags(chain.Address) chain.Flags { return chain.NeedsKeyring }

func (k accountKeys) Record(key chain.RecordKey) (chain.Record, bool) {
	record, found := k[key]
	return record, found
}

// Keys implements rpc.Parents.
func (n *node) Keys(account chain.Address) (chain.View, *api.Error) { return n.keyrings.of(account) }

func (k *keyrings) of(account chain.Address) (chain.View, *api.Error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	switch ring, version := k.held[account], k.node.chain.KeysVersion(account); {
	case ring == nil, ring.version != version, !ring.until.IsZero() && time.Until(ring.until) <= 0:
		k.lookUp(account, version)
	case ring.failure != nil:
		return nil, new(*ring.failure)
	case ring.keys != nil:
		return ring.keys, nil
	}
	return nil, api.Errorf(api.CodeBehind, "this node is asking its parents for the keys of %v", account).After(lookUpHint)
}

// lookUp starts one, if there is room. The caller holds mu.
func (k *keyrings) lookUp(account chain.Address, version uint32) {
	if !k.lookUps.TryAcquire(cap(k.lookUps)) {
		return
	}
	for other := range k.held {
		if len(k.held) < mostKeyrings {
			break
		}
		delete(k.held, other)
	}
	ring := &keyring{version: version}
	k.held[account] = ring
	go func() {
		defer k.lookUps.Release()
		head, member := k.standing(account)
		keys, failure := accountKeys(nil), unknownKeys(account)
		if member || k.node.chain.HasMoved(account) {
			keys, failure = k.fetch(account, head)
		}
		k.mu.Lock()
		defer k.mu.Unlock()
		if ring.keys, ring.failure = keys, failure; failure != nil || !member {
			ring.until = time.Now().Add(answerLasts)
		}
	}()
}

// standing returns a head that is no older than the account's present version, and whether the account is a member after that.
func (k *keyrings) standing(account chain.Address) (head uint64, member bool) {
	n := k.node
	n.mu.Lock() // A version rises before its partial block is shown.
	head = n.writer.Head().Header.Seq
	n.mu.Unlock()
	_, outside := n.chain.Coverage([]chain.Address{account})(head + 1)
	return head, !outside
}

func unknownKeys(account chain.Address) *api.Error {
	return api.Errorf(api.CodePruned, "this node does not follow the keys of %v", account)
}

// fetch returns keys that are no older than a partial block.
func (k *keyrings) fetch(account chain.Address, head uint64) (accountKeys, *api.Error) {
	n, unknown := k.node, unknownKeys(account)
	ctx, cancel := context.WithTimeout(context.Background(), deadAfter)
	defer cancel()
	keys, wanted := accountKeys{}, []chain.RecordKey{chain.KeyringKey(account)}
	for len(wanted) > 0 {
		asked := wanted[:min(len(wanted), api.MaxRecordKeys)]
		answer, refusal := n.Ask(ctx, &api.RecordsParams{Keys: asked, Level: chain.Provisional, NotBefore: head}, 0)
		if refusal != nil {
			return nil, refusal
		}
		wanted = wanted[len(asked):]
		for _, record := range answer.(*api.Records).Records {
			if _, repeated := keys[record.Key]; repeated || !slices.Contains(asked, record.Key) {
				return nil, unknown
			} else if keys[record.Key] = record; record.Key != chain.KeyringKey(account) {
				continue
			}
			ring, err := chain.ReadKeyring(record)
			if err != nil || ring.IsWaiting() { // When that change takes effect depends on the chain's halts, which no slice has.
				return nil, unknown
			}
			for _, key := range ring.Listed {
				wanted = append(wanted, chain.GrantKey(account, key))
			}
		}
	}
	return keys, nil
}
