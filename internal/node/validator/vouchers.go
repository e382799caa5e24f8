package validator

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"kestrel/chain"
	"kestrel/internal/transport"
)

// A validator without its note seals again only once a supermajority of the others, its vouchers, have pledged its chain.
// If too many lack theirs at once, none ever does. This file keeps the operators' steps from bringing that about.

// vouchersFile is in the data folder of a validator that would lose its note with a retired disk.
const vouchersFile = "vouchers"

// ErrEndsSealing is wrapped if a step would leave a validator without its note, and with too few to vouch for it.
var ErrEndsSealing = errors.New("it could end sealing for good")

// vouchers is the contents of vouchersFile.
type vouchers struct {
	// Peers are the addresses of the other validators, of which so many are Needed.
	Peers  []string
	Needed int
	// Paused says that sealing had paused. Some of those that run then do not pledge.
	Paused bool
}

// A listing is what the file was made from.
type listing struct {
	network *chain.Network
	paused  bool
}

// relistVouchers writes the file anew if it is out of date.
func (n *node) relistVouchers(last *listing) {
	if now := (listing{n.replica.Network(), n.replica.Seals().Paused() != ""}); now != *last && n.listVouchers(now.network, now.paused) == nil { // A full disk is reported elsewhere.
		*last = now
	}
}

func (n *node) listVouchers(network *chain.Network, paused bool) error {
	path := filepath.Join(n.Data, vouchersFile)
	if n.anchor != nil || !network.Protocol.Rules().Seals {
		return removeIfPresent(path)
	}
	list := vouchers{Needed: network.Supermajority(), Paused: paused}
	for _, v := range network.Voters() {
		if v != n.self {
			list.Peers = append(list.Peers, n.mesh.Address(network, v))
		}
	}
	return writeJSON(path, list)
}

// CheckRetirement fails with ErrEndsSealing if the validator of a data folder would lose its note by RetireDisk, and too few others run and pledge to vouch for it.
func CheckRetirement(ctx context.Context, data string, on transport.Net) error {
	var list vouchers
	if err := readJSON(filepath.Join(data, vouchersFile), &list); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%w: cannot read who would vouch for this validator: %w", ErrEndsSealing, err)
	}
	if list.Paused {
		return fmt.Errorf("%w: this validator has no anchor, and sealing had paused when it stopped, so too few others may pledge for it to seal again", ErrEndsSealing)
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

// awaitsNote is as in api.Status. No time ends the wait: a validator that votes without pledging may be mended at any moment.
func (n *node) awaitsNote() bool {
	network := n.replica.Network()
	return network.Protocol.Rules().Seals && !n.sealing.noted.Load() && network.Members() > network.Supermajority()
}
