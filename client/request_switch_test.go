package client_test

import (
	"errors"
	"testing"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
)

func TestARequestIsNotPaidOnBothSidesOfTheSwitch(t *testing.T) {
	for name, versions := range map[string][]chain.Protocol{"directly": {4}, "by way of version 3": {3, 4}, "and a later change": {4, 4}} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				f := startWithABlock(t)
				node, request := f.Nodes[0], f.request(chain.Unit)
				node.Finalize(request.Purchase(f.Address(0)))
				for _, version := range versions {
					act := node.ValidatorsAct()
					change := *act.Change.(*chain.SetValidators)
					change.Protocol = version
					node.FinalizeActs(f.Act(act.Version, &change))
					node.EnterEpoch()
				}
				node.Finalize(request.Purchase(f.Address(1)))
				_, err := f.Await(f.ctx, f.ID(request.Purchase(f.Address(0))), chain.Final)
				must(t, err)
				_, err = f.Await(f.ctx, f.ID(request.Purchase(f.Address(1))), chain.Final)
				if decline, ok := errors.AsType[*client.DeclinedError](err); !ok || decline.Receipt.Reason != chain.RequestTooOld {
					t.Errorf("the second payer gets %v", err)
				}
			})
		})
	}
}
