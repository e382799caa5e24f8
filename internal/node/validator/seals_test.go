package validator

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/anchor"
	"kestrel/internal/state/store"
)

// newSealingNetwork gives each key an anchor, unless its host keeps records.
func newSealingNetwork(t *testing.T, size int, adjust ...func(int, *Config)) *network {
	anchors := t.TempDir()
	return newNetworkIn(t, t.TempDir(), size, append(adjust, func(v int, config *Config) {
		if config.RecordPrefix == "" {
			config.Anchor, config.AnchorAnywhere = filepath.Join(anchors, fmt.Sprint(v)), true
			_ = anchor.Create(config.Anchor, config.Key.Public(), true) // It exists from the second start on.
		}
	})...)
}

func (n *network) connect(urls ...string) *client.Client {
	c := must(client.Connect(n.t.Context(), client.Config{DialContext: n.net.Dialer(nil), URLs: urls}))
	n.t.Cleanup(c.Close)
	return c
}

func (n *network) paySealed(c *client.Client, p chain.Purchase, within time.Duration) (client.Receipt, error) {
	ctx, cancel := context.WithTimeout(n.t.Context(), within)
	defer cancel()
	return c.Pay(ctx, n.AccountKeys[0], client.Purchase{ChainID: n.Genesis.Network.ID, Purchase: p}, chain.Sealed)
}

// expectSealed pays through a new client, which must verify all from the genesis on.
func (n *network) expectSealed(url string) client.Receipt {
	n.t.Helper()
	c := n.connect(url)
	receipt, err := n.paySealed(c, n.purchase(), patience)
	if err == nil {
		err = receipt.VerifySeal(c.Network())
	}
	if err != nil || receipt.Level != chain.Sealed {
		n.t.Fatalf("the payment is %v: %v", receipt.Level, err)
	}
	return receipt
}

func (n *network) expectPause(c *client.Client, p chain.Purchase, reason string) {
	n.t.Helper()
	_, err := n.paySealed(c, p, 15*time.Second)
	if _, undecided := errors.AsType[*client.UndecidedError](err); !undecided || !errors.Is(err, client.ErrNotSealed) || !strings.Contains(err.Error(), reason) || client.SafeToPayAfresh(err) {
		n.t.Fatalf("while sealing is paused, a payment ends with: %v", err)
	}
}

func TestWithAThirdDownNothingIsSealedNotEvenANo(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newSealingNetwork(t, 3)
		url, _ := n.startReader()
		n.expectSealed(url)
		n.stop(2)
		c, paid, declined, expired := n.connect(url), n.purchase(), n.purchase(), n.purchase()
		declined.Amount, expired.Expiry = chaintest.Funds+1, chain.ExpiryAt(time.Now().Add(2*time.Second))
		for _, p := range []chain.Purchase{paid, declined, expired} {
			n.expectPause(c, p, "3 of the 3 validators")
		}
		n.expectPaid(1, 2)
		if _, err := c.Balance(t.Context(), n.Address(1), chain.Sealed); !errors.Is(err, client.ErrNotSealed) {
			t.Errorf("a sealed balance: %v", err)
		}

		n.start(2)
		if receipt, err := n.paySealed(c, paid, patience); err != nil || receipt.Seal.Ancestor == nil || receipt.VerifySeal(c.Network()) != nil {
			t.Errorf("the payment of the pause: %+v, %v", receipt, err)
		}
		_, err := n.paySealed(c, declined, patience)
		if decline, ok := errors.AsType[*client.DeclinedError](err); !ok || decline.Receipt.VerifySeal(c.Network()) != nil {
			t.Errorf("the decline: %v", err)
		}
		if _, err := n.paySealed(c, expired, patience); !errors.Is(err, client.ErrExpired) {
			t.Errorf("the expiry: %v", err)
		}
		if balance, err := c.Balance(t.Context(), n.Address(1), chain.Sealed); err != nil || balance.Level != chain.Sealed || balance.Balance != chaintest.Funds+2*chain.Unit {
			t.Errorf("the balance: %+v, %v", balance, err)
		}
	})
}

func TestEveryWayToWaitReachesTheSeal(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newSealingNetwork(t, 1)
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		c, id := n.connect(n.members[0].url), n.Genesis.Network.ID
		var levels []chain.Level
		for step, err := range c.TrackTo(ctx, n.AccountKeys[0], client.Purchase{ChainID: id, Purchase: n.purchase()}, chain.Sealed) {
			levels = append(levels, must(step, err).Level)
		}
		if !slices.Equal(levels[len(levels)-2:], []chain.Level{chain.Final, chain.Sealed}) {
			t.Errorf("the levels were %v", levels)
		}
		request := must(c.NewRequest(ctx, client.Sale{Payee: n.Address(1), Amount: chain.Unit}))
		n.Slot = chain.SlotAt(time.Now())
		for i, receipt := range []client.Receipt{
			must(c.PayRequest(ctx, n.AccountKeys[0], request, client.PayOptions{Level: chain.Sealed})),
			must(c.AwaitRequest(ctx, request, chain.Sealed)),
			must(c.Seal(ctx, must(c.AwaitRequest(ctx, request, chain.Final)))),
			must(c.SubmitSealed(ctx, n.Act(0, &chain.SetCap{Issuer: n.Address(0), Cap: chain.Unit}))),
		} {
			if err := receipt.VerifySeal(c.Network()); err != nil || receipt.Level != chain.Sealed {
				t.Errorf("receipt %d is %v: %v", i, receipt.Level, err)
			}
		}
		for method, params := range map[string]any{
			api.MethodSend:    api.SendParams{Payment: n.sign(n.purchase(), 0).Append(nil), Wait: chain.Sealed},
			api.MethodPayment: api.PaymentParams{ID: n.ID(n.purchase()), Wait: chain.Sealed},
			api.MethodRequest: api.RequestParams{Request: request, Wait: chain.Sealed},
			api.MethodBalance: api.BalanceParams{Level: chain.Sealed, NotBefore: 1},
			api.MethodRecords: api.RecordsParams{Keys: []chain.RecordKey{request.RecordKey()}, Level: chain.Sealed},
		} {
			if err := n.members[0].Call(ctx, method, params, nil); err == nil || !strings.Contains(err.Error(), api.MethodSeal) {
				t.Errorf("%s answers the level sealed with: %v", method, err)
			}
		}
	})
}

func TestTheSwitchToSealsHasAHandover(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newOldNetworkIn(t, t.TempDir(), 3)
		n.expectPause(n.connect(n.members[0].url), n.purchase(), "has no seals")
		n.pay(0, 0)
		n.expectPaid(0, 1)
		for v := range 3 {
			n.expectStatus(v, "votes", func(s api.Status) bool { return s.Voting })
		}
		n.beginEpochIn(chain.LatestProtocol, 0)
		url, _ := n.startReader()
		if handovers := n.expectSealed(url).Seal.Handovers; len(handovers) != 1 || handovers.Waived() != nil {
			t.Errorf("the handovers are %+v", handovers)
		}
	})
}

func TestAnOldKeyHandsOver(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		next := chain.NewKey([32]byte{9})
		n := newSealingNetwork(t, 3, func(v int, config *Config) {
			config.NextKey = func() (chain.PrivateKey, bool) { return next, v == 1 }
		})
		n.expectSealed(n.members[0].url)
		n.beginEpochIn(chain.LatestProtocol, 0, chain.Edit{Kind: chain.RekeyValidator, Validator: 1, Key: next.Public()})
		n.expectSealed(n.members[1].url)
	})
}

// Validator 2 hands over while it has links. The others then forget that, so it must say it again in a call.
func TestARemovedValidatorHandsOverWithoutALink(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newSealingNetwork(t, 3)
		n.expectSealed(n.members[0].url)
		n.beginEpochIn(chain.LatestProtocol, 0, chain.Edit{Kind: chain.RemoveValidator, Validator: 2})
		n.expectSealed(n.members[0].url)
		for v := range 3 {
			n.stop(v)
		}
		for v := range 2 {
			disk := must(store.Open(n.members[v].dir, n.Genesis.Network.ID, func(*store.Store) error { return nil }))
			n.check(errors.Join(disk.Write([]store.Change{{Key: store.Key{Table: store.Handovers, N: 1}}}), disk.Sync(), disk.Close()))
			n.start(v)
		}
		n.expectPause(n.connect(n.members[0].url), n.purchase(), "handed over")
		n.start(2)
		n.expectSealed(n.members[0].url)
	})
}

func TestOnlyTheOperatorsCanWaiveAHandoverAndOnlyForClientsThatNameThat(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newSealingNetwork(t, 3)
		n.expectSealed(n.members[0].url)
		n.stop(2)
		n.beginEpochIn(chain.LatestProtocol, 0, chain.Edit{Kind: chain.RemoveValidator, Validator: 2})
		c := n.connect(n.members[0].url)
		n.expectPause(c, n.purchase(), "before epoch 1 have handed over")
		act := c.Network().WaiverAct(c.Network().Committee)
		waive := func() error {
			handover := chain.Handover{Epoch: 1, Waiver: &chain.EndProof{Act: act}}
			return n.members[1].Call(t.Context(), api.MethodHandover, api.HandoverParams{Handover: handover.Append(nil)}, nil)
		}
		if act.Approve(n.AccountKeys[0]); waive() == nil {
			t.Fatal("a stranger has waived the handover")
		}
		act.Approvals = nil
		for _, key := range n.OperatorKeys {
			act.Approve(key)
		}
		n.check(waive())
		url, _ := n.startReader()
		consenting := must(client.Connect(t.Context(), client.Config{DialContext: n.net.Dialer(nil), URLs: []string{url}, Waivers: []chain.Hash{act.Digest()}}))
		defer consenting.Close()
		receipt := must(n.paySealed(consenting, n.purchase(), patience))
		if n.check(receipt.VerifySeal(c.Network(), act.Digest())); !errors.Is(receipt.VerifySeal(c.Network()), chain.ErrWaived) {
			t.Error("the receipt verifies without its waiver")
		}
		declined, expired := n.purchase(), n.purchase()
		declined.Amount, expired.Expiry = chaintest.Funds+1, chain.ExpiryAt(time.Now().Add(-time.Second))
		for _, p := range []chain.Purchase{expired, declined, n.purchase()} {
			n.expectPause(n.connect(url), p, act.Digest().String())
		}
		if _, err := c.Balance(t.Context(), n.Address(1), chain.Sealed); !errors.Is(err, chain.ErrWaived) {
			t.Errorf("a sealed balance: %v", err)
		}
	})
}

// The same three keys run twice, and then one validator of the first network gets its twin's disk.
func TestTheSidesOfAForkKeepEvidenceAgainstThoseWhoSignedForBoth(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n, twins := newSealingNetwork(t, 3), newSealingNetwork(t, 3)
		n.expectSealed(n.members[0].url)
		twins.expectSealed(twins.members[2].url)
		for v := range 3 {
			twins.stop(v)
		}
		n.stop(2)
		n.members[2].dir = twins.members[2].dir
		n.start(2)
		for v := range 3 {
			n.expectPage(n.members[v].url+"/metrics", http.StatusOK, "\nkestrel_equivocators 3\n")
		}
		for v := range 3 {
			n.stop(v)
		}
		n.start(0)
		n.eventually(func() error {
			var list api.EvidenceList
			if err := n.members[0].Call(t.Context(), api.MethodEvidence, nil, &list); err != nil || len(list.Equivocations) == 0 {
				return fmt.Errorf("no evidence after a restart: %w", err)
			}
			_, err := list.Equivocations[0].Culprits(n.Genesis.Network, n.Genesis.Network)
			return err
		})
	})
}

func TestALaneRefusesAChangeThatWouldEndSealingUnlessTheActSaysSo(t *testing.T) {
	for name, c := range map[string]struct {
		validators int
		// forgets has validator 1 run on without its note, so that it is in touch but cannot hand over.
		forgets, endSealing, refused bool
		// hasty acts before anybody can see that sealing has paused.
		hasty bool
		// returns has validator 2 come back while the act is being submitted.
		returns bool
	}{
		"three of four can hand over":  {validators: 4},
		"two of three can":             {validators: 3, refused: true},
		"two of three, since a moment": {validators: 3, hasty: true, refused: true},
		"two of four can":              {validators: 4, forgets: true, refused: true},
		"the third is on its way":      {validators: 4, forgets: true, returns: true},
		"the third is back at once":    {validators: 3, hasty: true, returns: true},
		"the act says so":              {validators: 3, endSealing: true},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			n := newSealingNetwork(t, c.validators)
			n.expectSealed(n.members[0].url)
			if n.stop(2); c.forgets {
				n.stop(1)
				newHost := t.TempDir()
				n.adjust = append(n.adjust, func(v int, config *Config) {
					if v == 1 {
						config.Anchor, config.AllowNoAnchor, config.RecordPrefix = "", true, filepath.Join(newHost, "key")
					}
				})
				n.start(1)
			}
			if time.Sleep(time.Second); !c.hasty {
				time.Sleep(9 * time.Second)
			}
			n.Slot = chain.SlotAt(time.Now())
			change := &chain.SetValidators{GiveUpHistory: true, EndSealing: c.endSealing, NewEpoch: chain.NewEpoch{
				Epoch: 1, Protocol: chain.LatestProtocol, Succession: chain.SuccessionHash(nil), Edits: []chain.Edit{{Kind: chain.RemoveValidator, Validator: 2}},
			}}
			operator, act, submitted := n.connect(n.members[0].url), n.Act(0, change), make(chan error, 1)
			go func() {
				_, err := operator.Submit(t.Context(), act)
				submitted <- err
			}()
			if c.returns {
				if time.Sleep(100 * time.Millisecond); !c.hasty {
					time.Sleep(sealingPatience / 2)
				}
				n.start(2)
			}
			if err := <-submitted; (err != nil) != c.refused || c.refused && !strings.Contains(err.Error(), "would end sealing") {
				t.Errorf("got %v", err)
			}
		})
	}
}

// A halted validator sends and heeds no statuses, so its testimony must not wait for one.
func TestAValidatorThatStartsHaltedStillTestifies(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n, twins := newSealingNetwork(t, 3), newSealingNetwork(t, 3)
		n.expectSealed(n.members[0].url)
		twins.expectSealed(twins.members[2].url)
		for v := range 3 {
			twins.stop(v)
		}
		n.stop(0)
		n.stop(2)
		n.members[2].dir = twins.members[2].dir
		n.start(2)
		n.expectPage(n.members[2].url+"/metrics", http.StatusOK, "\nkestrel_forked 1\n")
		n.stop(1)
		n.stop(2)
		n.start(2)
		n.start(0)
		n.expectPage(n.members[0].url+"/metrics", http.StatusOK, "\nkestrel_equivocators 3\n")
	})
}
