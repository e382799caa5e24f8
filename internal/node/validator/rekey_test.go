package validator

import (
	"errors"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/geo"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/netem"
)

// The new key gets new connections, and whatever was on its way in the old ones is lost.
func TestAChangeOfKeyLosesNoForwardedSend(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const lane = 1 // One of the others dials it, and it dials the other.
		regions := filepath.Join(t.TempDir(), "regions")
		must(netem.Create(regions, 3, 0, geo.Regions()))
		var nextKey atomic.Pointer[chain.PrivateKey]
		n := newNetworkIn(t, t.TempDir(), 3, func(v int, config *Config) {
			config.Net = must(netem.Open(config.Net, regions, netem.Validator(v)))
			config.NextKey = func() (chain.PrivateKey, bool) {
				if key := nextKey.Load(); key != nil && v == lane {
					return *key, true
				}
				return chain.PrivateKey{}, false
			}
		})
		edit := n.Rekey(lane)
		nextKey.Store(new(n.KeyOf(edit.Key)))
		n.pay(0, lane)
		operator := must(client.Connect(t.Context(), client.Config{DialContext: n.net.Dialer(nil), URLs: []string{n.members[0].url}, Patience: patience}))
		defer operator.Close()
		n.Slot = chain.SlotAt(time.Now())
		act := n.Act(0, &chain.SetValidators{NewEpoch: chain.NewEpoch{
			Epoch: 1, Protocol: chain.LatestProtocol, Succession: chain.SuccessionHash(nil), Edits: []chain.Edit{edit},
		}})

		var calls sync.WaitGroup
		var lost, acceptedAnew atomic.Int32
		calls.Go(func() {
			if _, err := operator.Submit(t.Context(), act); err != nil {
				t.Error(err)
			}
		})
		// 50 sends that the new key has accepted show that the change is over.
		for via, began := 0, time.Now(); acceptedAnew.Load() < 50 && time.Since(began) < patience; via = 2 - via {
			purchase := n.purchase()
			purchase.Amount = 1
			calls.Add(1)
			n.members[via].Go(api.MethodSend, api.SendParams{Payment: n.sign(purchase, lane).Append(nil)}, func(result []byte, err error) {
				defer calls.Done()
				var answer api.Payment
				if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Refused() {
					t.Log(refusal)
				} else if err != nil || client.Decode(result, &answer) != nil {
					lost.Add(1)
				} else if chain.Round(answer.Acceptance.Mark.Epoch).Epoch() == 1 {
					acceptedAnew.Add(1)
				}
			})
			time.Sleep(4 * time.Millisecond)
		}
		if calls.Wait(); lost.Load() > 0 || acceptedAnew.Load() < 50 {
			t.Errorf("%d sends were neither accepted nor refused, and the new key accepted %d", lost.Load(), acceptedAnew.Load())
		}
	})
}
