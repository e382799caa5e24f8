package epochsync

import (
	"net"
	"slices"

	"kestrel/chain"
)

// mostAnswered bounds the handovers that one call sends because the other lacks them.
const mostAnswered = 8

// swapHandovers lets a validator without links give its vote for a handover, such as one that has been removed.
func (d *Desk) swapHandovers(conn net.Conn, key chain.PublicKey, dialled, known bool) error {
	handovers := &d.replica.Seals().Handovers
	return inTurn(dialled, func() error {
		if !known {
			return writeMessage(conn, chain.Handovers{}.Append(nil))
		}
		return writeMessage(conn, slices.Concat(handovers.Incomplete(), handovers.Latest(), d.handoversLackedBy(key)).Append(nil))
	}, func() error {
		if !known {
			return skipMessage(conn)
		}
		return d.hear(conn, known, func(data []byte) error {
			theirs, err := chain.Decode[chain.Handovers](data)
			if err != nil {
				return err
			}
			d.noteLacking(key, *theirs)
			return handovers.Take(*theirs...)
		})
	})
}

// noteLacking keeps what to answer. The one that dials speaks first, and so can answer only in the next call.
func (d *Desk) noteLacking(key chain.PublicKey, theirs chain.Handovers) {
	var epochs []chain.Epoch
	network := d.replica.Network()
	for _, h := range theirs[:min(len(theirs), mostAnswered)] {
		if _, _, err := network.HandoverTo(h.Epoch); err == nil && network.VotesLacking(h) > 0 {
			epochs = append(epochs, h.Epoch)
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lacking[key] = epochs
}

func (d *Desk) handoversLackedBy(key chain.PublicKey) (list chain.Handovers) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, epoch := range d.lacking[key] {
		list = append(list, d.replica.Seals().Handovers.To(epoch))
	}
	return list
}
