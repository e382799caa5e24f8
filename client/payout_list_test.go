package client_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"testing"

	"golang.org/x/sync/errgroup"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
)

// payoutKeys returns three keys of account 0: its own, an added Ed25519 key and an added P-256 key.
func (f *fixture) payoutKeys() []client.Signer {
	secret, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	must(f.t, err)
	chip, err := client.NewSigner(secret)
	must(f.t, err)
	keys := []client.Signer{f.AccountKeys[0]}
	for _, key := range []client.Signer{chain.NewKey([32]byte{9}), chip} {
		_, err := f.AuthorizeKey(f.ctx, keys[0], key.Account(), chain.Grant{Rights: chain.MayPayOut, Budget: 1000}, chain.Final)
		must(f.t, err)
		keys = append(keys, client.OnBehalfOf(f.Address(0), key))
	}
	return keys
}

func TestAPayoutsListDoesNotFollowFromItsRows(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		lists := map[chain.PayoutList]bool{}
		for _, key := range []int{0, 0, 1, 2, 2} {
			f := startForgetful(t, 1000, rpc.Limits{})
			_, err := f.PayOut(f.ctx, f.payoutKeys()[key], client.Payout{ID: dated("May"), Rows: payroll().Rows[:2]})
			must(t, err)
			found, err := f.Records(f.ctx, chain.Final, chain.PayoutNamed(dated("May")).RecordKey(f.Address(0)))
			must(t, err)
			lists[chain.ReadPayoutState(&found.Records[0]).List] = true
		}
		equal(t, len(lists), 4) // Only the same Ed25519 key gives the same list.
	})
}

func TestRunsWithDifferentKeysAtOnceAllSucceed(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		var runs errgroup.Group
		for i, key := range f.payoutKeys() {
			// Each begins at another row, so all but one are declined with payout_changed.
			rows := append(payroll().Rows[60*i:], payroll().Rows[:60*i]...)
			runs.Go(func() error {
				told := 0
				_, err := f.PayOut(f.ctx, key, client.Payout{ID: dated("May"), Rows: rows, Rate: 20, OnResult: func(int, client.RowResult) { told++ }})
				equal(t, told, 200)
				return err
			})
		}
		must(t, runs.Wait())
		f.checkPaidOnce()
	})
}

func TestAnotherKeyFinishesAPayoutUntilItCloses(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		keys := f.payoutKeys()
		for i, key := range keys {
			_, err := f.anotherClient().PayOut(f.ctx, key, client.Payout{ID: dated("January"), Rows: payroll().Rows[:100+50*i]})
			must(t, err)
			f.skip(14 * day)
		}
		_, err := f.anotherClient().PayOut(f.ctx, keys[1], payroll())
		equal(t, errors.Is(err, client.ErrPayoutClosed), true)
		f.checkPaidOnce()
	})
}
