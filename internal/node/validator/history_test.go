package validator

import (
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
)

func TestNoActRemovesTheLastHolderOfABlock(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetworkIn(t, t.TempDir(), 3, func(v int, config *Config) {
			if v != 0 {
				config.Retain = 5 * time.Second
			}
		})
		n.pay(0, 0)
		time.Sleep(70 * time.Second) // Pruning waits for a checkpoint.
		for _, epoch := range []chain.Epoch{1, 8} {
			if err := n.remove(0, epoch, false); err == nil || !strings.Contains(err.Error(), "could lose history") {
				t.Fatalf("removing the only validator with the first blocks in epoch %d gave %v", epoch, err)
			}
		}
		if err := n.submitRemoval(0, 1, chain.SetValidators{AllowHalt: true}); err == nil || !strings.Contains(err.Error(), "could lose history") {
			t.Fatalf("removing it by an act that allows a halt gave %v", err)
		}
		if err := n.remove(1, 1, false); err != nil {
			t.Errorf("removing another gave %v", err)
		}
	})
}

func TestARemovedValidatorHandsOverTheHistoryThatOnlyItHolds(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		retain := 5 * time.Second
		n := newNetworkIn(t, t.TempDir(), 3, func(v int, config *Config) {
			if v != 0 {
				config.Retain = retain
			}
		})
		n.pay(0, 0)
		time.Sleep(70 * time.Second)
		if err := n.remove(0, 1, true); err != nil {
			t.Fatal(err)
		}
		retain = 0
		n.stop(1)
		n.start(1)
		n.eventually(func() error {
			return n.members[1].Call(t.Context(), api.MethodBlock, api.BlockParams{Number: 1, SubBlocks: true}, nil)
		})
	})
}

// remove submits an act that removes a validator.
func (n *network) remove(v chain.Validator, epoch chain.Epoch, giveUpHistory bool) error {
	return n.submitRemoval(v, epoch, chain.SetValidators{GiveUpHistory: giveUpHistory})
}

func (n *network) submitRemoval(v chain.Validator, epoch chain.Epoch, change chain.SetValidators) error {
	ctx := n.t.Context()
	operator := must(client.Connect(ctx, client.Config{DialContext: n.net.Dialer(nil), URLs: []string{n.members[2].url}, Patience: patience}))
	defer operator.Close()
	n.Slot = chain.SlotAt(time.Now())
	change.NewEpoch = chain.NewEpoch{
		Epoch: epoch, Protocol: chain.LatestProtocol, Succession: chain.SuccessionHash(nil), Edits: []chain.Edit{{Kind: chain.RemoveValidator, Validator: v}},
	}
	_, err := operator.Submit(ctx, n.Act(0, &change))
	return err
}

// The others' word on what they hold is up to a second old, and so from before the first block.
func TestAValidatorCanBeRemovedInAChainsFirstSecond(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3)
		n.pay(0, 0)
		if err := n.remove(0, 1, false); err != nil {
			t.Error(err)
		}
	})
}

func TestWithoutArchivesAValidatorPrunesOnlyIfItNeedsNoCopies(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetworkIn(t, t.TempDir(), 2, func(v int, config *Config) { config.Retain, config.PruneCopies = 5*time.Second, 2*v })
		n.pay(0, 0)
		time.Sleep(70 * time.Second) // Pruning waits for a checkpoint.
		n.expectStatus(0, "has pruned", func(s api.Status) bool { return s.Oldest > 1 })
		n.expectStatus(1, "has kept all", func(s api.Status) bool { return s.Oldest <= 1 })
	})
}
