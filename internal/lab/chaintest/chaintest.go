// Package chaintest stands in for a network of validators in tests. It holds all
// their keys, so it can sign any chain at once, and it grows that chain in replicas.
// It panics where a test has asked for the impossible.
package chaintest

import (
	"crypto/sha256"
	"fmt"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/genesis"
)

// Funds is each account's opening balance.
const Funds = 100 * chain.Unit

// Operators is the number of operators, of whom all but one must approve an act.
const Operators = 4

// A Network is a genesis with every key, and a clock for new blocks.
type Network struct {
	*genesis.Genesis
	ValidatorKeys []chain.PrivateKey
	OperatorKeys  []chain.PrivateKey
	AccountKeys   []chain.PrivateKey
	// Slot is the least slot of the next block. A test may move it forward.
	Slot chain.Slot

	laterKeys         []chain.PrivateKey
	purchases, signed uint64
	// laterCommittees says who certified each header after epoch 0.
	laterCommittees map[chain.Hash]*chain.Committee
	tallies         map[chain.RecordKey]*chain.Tallies
}

// NewNetwork returns a network, the same for the same numbers, whose first block has this slot.
// Its genesis names no version of the protocol, like those of the stored folders.
func NewNetwork(validators, accounts int, slot chain.Slot) *Network {
	return NewNetworkIn(0, validators, accounts, slot)
}

// NewNetworkIn returns such a network that begins in a version of the protocol.
func NewNetworkIn(protocol chain.Protocol, validators, accounts int, slot chain.Slot) *Network {
	n := &Network{Slot: slot, laterCommittees: map[chain.Hash]*chain.Committee{}}
	var keys []chain.PublicKey
	for i := range validators {
		n.ValidatorKeys = append(n.ValidatorKeys, chain.NewKey(sha256.Sum256(fmt.Append(nil, "validator ", i))))
		keys = append(keys, n.ValidatorKeys[i].Public())
	}
	var operators []chain.PublicKey
	for i := range Operators {
		n.OperatorKeys = append(n.OperatorKeys, chain.NewKey(sha256.Sum256(fmt.Append(nil, "operator ", i))))
		operators = append(operators, n.OperatorKeys[i].Public())
	}
	var rows []chain.Account
	for i := range accounts {
		n.AccountKeys = append(n.AccountKeys, chain.NewKey(sha256.Sum256(fmt.Append(nil, "account ", i))))
		rows = append(rows, chain.Account{Address: n.Address(i), Balance: Funds})
	}
	n.Genesis = must(genesis.Build(chain.Genesis{Name: "test", BeginsIn: protocol, ServesFrom: protocol.EarlierClients(), Currency: "XTS", Validators: keys, Operators: operators}, rows))
	return n
}

// Address returns account i's address.
func (n *Network) Address(i int) chain.Address { return n.AccountKeys[i].Public().Address() }

// Openings returns purchases by which an account opens so many new ones, with one millionth each.
func (n *Network) Openings(payer, count int) []chain.Purchase {
	purchases := make([]chain.Purchase, count)
	for i := range purchases {
		purchases[i] = n.Purchase(payer, payer, 1)
		id := n.ID(purchases[i])
		purchases[i].Payee = chain.Address(id[4:])
	}
	return purchases
}

// Purchase returns a new purchase between two accounts, with the default lifetime from Slot.
func (n *Network) Purchase(payer, payee int, amount chain.Amount) chain.Purchase {
	n.purchases++
	return chain.Purchase{
		Payer: n.Address(payer), Payee: n.Address(payee), Amount: amount,
		Reference: fmt.Sprint("order ", n.purchases), Expiry: chain.ExpiryAt(n.Slot.Start().Add(chain.DefaultLifetime)),
	}
}

// ID returns a purchase's id.
func (n *Network) ID(p chain.Purchase) chain.ID { return p.ID(n.Network.ID) }

// Act returns an act that is approved by the keys, or without any by just enough operators. It has an hour from Slot.
func (n *Network) Act(version uint64, change chain.Change, keys ...chain.PrivateKey) *chain.Act {
	act := &chain.Act{Chain: n.Network.ID, Version: version, Deadline: chain.ExpiryAt(n.Slot.Start().Add(time.Hour)), Change: change}
	if len(keys) == 0 {
		keys = n.OperatorKeys[:Operators-1]
	}
	for _, key := range keys {
		act.Approve(key)
	}
	return act
}

// Wrap returns a payment for lane 0 that carries an act, with the default lifetime from Slot.
func (n *Network) Wrap(act *chain.Act) *chain.Payment {
	return act.Payment(0, chain.ExpiryAt(n.Slot.Start().Add(chain.DefaultLifetime)))
}

// Certify returns a certificate for a header by a bare majority of the genesis.
func (n *Network) Certify(h *chain.Header) *chain.Certificate {
	return n.CertifyAs(n.Network.Committee, h)
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(fmt.Errorf("chaintest: %w", err))
	}
}
