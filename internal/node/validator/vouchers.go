package validator

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/signstate"
	"kestrel/internal/transport"
)

// A validator without its note seals again only once a supermajority of the others, its vouchers, have pledged its chain.
// If too many lack theirs at once, none ever does. This file keeps the operators' steps from bringing that about.

const (
	// vouchersFile is in the data folder of a validator that would lose its note with a retired disk.
	vouchersFile = "vouchers"
	// vouchPatience is how long a validator expects to be vouched for while all the others vote. It takes them one block.
	vouchPatience = 10 * time.Second
)

// ErrEndsSealing is wrapped if a step would leave a validator without its note, and with too few to vouch for it.
var ErrEndsSealing = errors.New("it could end sealing for good")

// vouchers is the contents of vouchersFile.
type vouchers struct {
	// Peers are the addresses of the other validators, of which so many are Needed.
	Peers  []string
	Needed int
}

// listVouchers keeps the file true of an epoch.
func (n *node) listVouchers(network *chain.Network) error {
	path := filepath.Join(n.Data, vouchersFile)
	if n.anchor != nil || !network.Protocol.Rules().Seals || signstate.SealsAlone(network) {
		return removeIfPresent(path)
	}
	list := vouchers{Needed: network.Supermajority()}
	for _, v := range network.Voters() {
		if v != n.self {
			list.Peers = append(list.Peers, n.mesh.Address(network, v))
		}
	}
	return writeJSON(path, list)
}

// CheckRetirement fails with ErrEndsSealing if the validator of a data folder would lose its note by RetireDisk, and too few others are running to vouch for it.
func CheckRetirement(ctx context.Context, data string, on transport.Net) error {
	var list vouchers
	if err := readJSON(filepath.Join(data, vouchersFile), &list); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%w: cannot read who would vouch for this validator: %w", ErrEndsSealing, err)
	}
	ctx, cancel := context.WithTimeout(ctx, probePatience)
	defer cancel()
	var running atomic.Int64
	var dialling sync.WaitGroup
	for _, address := range list.Peers {
		dialling.Go(func() {
			if conn, err := on.Dialer(nil)(ctx, "tcp", address); err == nil {
				running.Add(1)
				conn.Close()
			}
		})
	}
	if dialling.Wait(); int(running.Load()) >= list.Needed {
		return nil
	}
	return fmt.Errorf("%w: this validator has no anchor, so it would seal again only once %d others pledge its chain, and %d of the %d others are running",
		ErrEndsSealing, list.Needed, running.Load(), len(list.Peers))
}

// A noteWait says whether a validator has yet to get its note back, and still may.
type noteWait struct {
	over atomic.Bool
	// hopefulAt is when some validator last did not vote.
	hopefulAt time.Duration
}

// observe takes whether the validator has a whole note, and has saved that.
func (w *noteWait) observe(now time.Duration, network *chain.Network, noted bool, fellowVoters int) {
	others := network.Members() - 1
	if fellowVoters < others {
		w.hopefulAt = now
	}
	w.over.Store(noted || others < network.Supermajority() || now-w.hopefulAt >= vouchPatience)
}

// awaitsNote is as in api.Status.
func (n *node) awaitsNote() bool {
	return n.replica.Network().Protocol.Rules().Seals && !n.sealing.noteWait.over.Load()
}
