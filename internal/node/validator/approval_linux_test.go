package validator

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/anchor"
	"kestrel/internal/node/daemon"
	"kestrel/internal/protocol/recovery"
	"kestrel/internal/state/keyfile"
)

// give gives an order to validator 0 with just these signatures.
func (n *network) give(order recovery.Order, signed *chain.Act) error {
	ctx, cancel := context.WithTimeout(n.t.Context(), 20*time.Second)
	defer cancel()
	_, err := Resume(ctx, n.members[0].dir, order, signed)
	return err
}

// draft returns the act that validator 0 asks for.
func (n *network) draft(order recovery.Order) *chain.Act {
	n.t.Helper()
	err := n.give(order, nil)
	unsigned, ok := errors.AsType[*UnsignedError](err)
	if !ok {
		n.t.Fatalf("without signatures, %+v gives %v", order, err)
	}
	return unsigned.Draft.Act
}

func (n *network) expectRefused(order recovery.Order, signed *chain.Act, words string) {
	n.t.Helper()
	if err := n.give(order, signed); err == nil || !strings.Contains(err.Error(), words) {
		n.t.Fatalf("%+v gives %v, want %q", order, err, words)
	}
}

func TestImagesOfAnEarlierEpochAreNotResumedByAWrongNumberOrAnOldOrder(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n, order := newHosts(t, 3), recovery.Order{}
		images := []func(){n.image(0), n.image(1), n.image(2)}
		n.stopAll()
		for v := range images {
			n.boot(v)
		}
		draft := n.draft(order)
		n.expectRefused(order, approved(draft, n.OperatorKeys[:2]), "not authorised")
		n.expectRefused(order, approved(draft, n.ValidatorKeys), "not authorised")
		n.expectRefused(recovery.Order{AtLeast: 1}, approved(draft, n.OperatorKeys), "draft and sign it anew")
		earlier := approved(draft, n.OperatorKeys[:3])
		n.check(n.give(order, earlier))

		time.Sleep(shortLifetime + time.Second)
		n.changeValidators(0, n.newcomers(3)...)
		n.pay(5, 5)
		n.stopAll()
		for _, restore := range images {
			restore()
		}
		change := &chain.Act{Change: &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: 1}}}
		if terms := n.draft(order).Change.(*chain.ColdStart); !terms.Forgets(change) {
			t.Errorf("the keys that signed epoch 1 would sign %+v", terms)
		}
		n.expectRefused(order, earlier, "draft and sign it anew")
		n.expectNoVote(0, "cold start")
	})
}

func TestOnlyAMemoryOlderThanTheChainBeginsItWithoutTheOperators(t *testing.T) {
	type host struct{ key, anchor string }
	birth := func(h host, key chain.PublicKey) error { return keyfile.BirthOf(h.key, key).Create() }
	anchored := func(born bool) func(host, chain.PublicKey) error {
		return func(h host, key chain.PublicKey) error {
			return errors.Join(os.RemoveAll(h.anchor), anchor.Create(h.anchor, key, born))
		}
	}
	loseKeysFolder := func(h host, _ chain.PublicKey) error { return os.RemoveAll(filepath.Dir(h.key)) }
	for name, test := range map[string]struct {
		install, rebuild func(host, chain.PublicKey) error
	}{
		"anchors are made anew":           {anchored(true), anchored(false)},
		"keys are restored from a copy":   {birth, loseKeysFolder},
		"keys stay, but records are lost": {birth, func(host, chain.PublicKey) error { return nil }},
		"keys stay, and get anchors":      {birth, anchored(false)},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				first, hosts := recovery.Order{First: true}, make([]host, 3)
				memory := memnet.New()
				n := launchNetwork(t, chain.LatestProtocol, memory, memory.Addresses(len(hosts)), t.TempDir(), func(v int, config *Config) {
					if hosts[v] == (host{}) {
						hosts[v] = host{filepath.Join(t.TempDir(), "key"), t.TempDir()}
						must(0, test.install(hosts[v], config.Key.Public()))
					}
					config.KeyFile, config.RecordPrefix = hosts[v].key, filepath.Join(t.TempDir(), fmt.Sprint(v))
					if _, err := anchor.Read(hosts[v].anchor); err == nil {
						config.Anchor, config.AnchorAnywhere = hosts[v].anchor, true
					}
				})
				n.check(n.give(first, nil))
				n.pay(0, 0)
				n.stopAll()
				for v, h := range hosts {
					n.check(errors.Join(os.RemoveAll(n.members[v].dir), test.rebuild(h, n.ValidatorKeys[v].Public())))
					n.boot(v)
				}
				n.expectRefused(first, nil, "cannot show that it has never begun")
				n.expectNoVote(0, "nobody in touch knows of any block")
			})
		})
	}
}

func TestNoBirthFileIsBelievedThatMayHaveMissedAVote(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		memory, folders := memnet.New(), []string{t.TempDir(), t.TempDir()}
		n := launchNetwork(t, chain.LatestProtocol, memory, memory.Addresses(len(folders)), t.TempDir(), func(v int, config *Config) {
			config.KeyFile = filepath.Join(folders[v], "key")
			_ = keyfile.BirthOf(config.KeyFile, config.Key.Public()).Create() // It exists from the second start on.
		})
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		if _, err := Resume(ctx, n.members[1].dir, recovery.Order{First: true}, nil); !strings.Contains(fmt.Sprint(err), "try at the first validator") {
			t.Errorf("at the second founder, the order gives %v", err)
		}
		n.stopAll()
		for v, folder := range folders { // Not even root can write to a folder.
			file := must(filepath.Glob(filepath.Join(folder, ".*.birth")))[0]
			n.check(errors.Join(os.Remove(file), os.Mkdir(file, 0o700)))
			if err := n.refusal(v, func(*Config) {}); errors.Is(err, daemon.ErrSettings) != (v == 0) {
				t.Errorf("with a file that it cannot write, founder %d gives %v", v, err)
			}
		}
	})
}
