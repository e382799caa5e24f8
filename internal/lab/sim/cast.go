package sim

import (
	"crypto/ecdsa"
	"crypto/sha256"
	"fmt"

	"github.com/ethereum/go-ethereum/crypto"

	"kestrel/chain"
	"kestrel/internal/state/genesis"
)

const (
	// There are few accounts with little money, so that order decides outcomes.
	// Those beyond openingAccounts are opened by their first receipt.
	accountCount    = 6
	openingAccounts = 4
	openingBalance  = 100

	// One seed in transferEvery has Ethereum accounts, which follow the others.
	// The last of them is opened by its first receipt.
	transferEvery    = 4
	ethereumAccounts = 3
	allAccounts      = accountCount + ethereumAccounts
)

// A cast is a genesis with all its keys.
type cast struct {
	genesis                    *genesis.Genesis
	validatorKeys, accountKeys []chain.PrivateKey
	ethereumKeys               []*ecdsa.PrivateKey
	addresses                  []chain.Address
}

func newCast(protocol chain.Protocol, size, spares int, transfers bool) *cast {
	c := new(cast)
	var validators []chain.PublicKey
	var accounts []chain.Account
	for i := range size {
		c.validatorKeys = append(c.validatorKeys, validatorKey(i))
		validators = append(validators, c.validatorKeys[i].Public())
	}
	for i := range accountCount {
		c.accountKeys = append(c.accountKeys, chain.NewKey(sha256.Sum256(fmt.Append(nil, "account ", i))))
		c.addresses = append(c.addresses, c.accountKeys[i].Public().Address())
		accounts = append(accounts, chain.Account{Address: c.addresses[i], Balance: openingBalance})
	}
	if accounts = accounts[:openingAccounts]; transfers {
		accounts = append(accounts, c.addEthereum()...)
	}
	// Idle accounts leave one place in the ledger's first section. So the later accounts fill a section, and begin another.
	for len(accounts) < 2*chain.PageSize-1 {
		accounts = append(accounts, chain.Account{Address: chain.Address{byte(len(accounts))}})
	}
	var err error
	if c.genesis, err = genesis.Build(chain.Genesis{Name: "simulated", BeginsIn: protocol, Validators: validators[:size-spares], Operators: []chain.PublicKey{operatorKey.Public()}}, accounts); err != nil {
		panic(err)
	}
	c.genesis.Opening = c.genesis.Opening.WithSmallSections()
	return c
}

func validatorKey(i int) chain.PrivateKey {
	return chain.NewKey(sha256.Sum256(fmt.Append(nil, "validator ", i)))
}

// addEthereum gives the cast its Ethereum keys, and returns the opening accounts among them.
func (c *cast) addEthereum() (opening []chain.Account) {
	for i := range ethereumAccounts {
		secret := sha256.Sum256(fmt.Append(nil, "Ethereum account ", i))
		key := crypto.ToECDSAUnsafe(secret[:])
		c.ethereumKeys, c.addresses = append(c.ethereumKeys, key), append(c.addresses, chain.Address(crypto.PubkeyToAddress(key.PublicKey)))
		opening = append(opening, chain.Account{Address: c.addresses[accountCount+i], Balance: openingBalance})
	}
	return opening[:ethereumAccounts-1]
}
