package validator

import (
	"strings"
	"testing"
	"time"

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
		operator := must(client.Connect(t.Context(), client.Config{DialContext: n.net.Dialer(nil), URLs: []string{n.members[2].url}, Patience: patience}))
		defer operator.Close()
		remove := func(v chain.Validator) error {
			n.Slot = chain.SlotAt(time.Now())
			_, err := operator.Submit(t.Context(), n.Act(0, &chain.SetValidators{NewEpoch: chain.NewEpoch{
				Epoch: 1, Protocol: chain.FirstProtocol, Succession: chain.SuccessionHash(nil), Edits: []chain.Edit{{Kind: chain.RemoveValidator, Validator: v}},
			}}))
			return err
		}
		if err := remove(0); err == nil || !strings.Contains(err.Error(), "could lose history") {
			t.Fatalf("removing the only validator with the first blocks gave %v", err)
		}
		if err := remove(1); err != nil {
			t.Errorf("removing another gave %v", err)
		}
	})
}
