package epochsync

import (
	"net"
	"slices"

	"kestrel/chain"
)

// swapHandovers lets a validator without links give its vote for a handover, such as one that has been removed.
func (d *Desk) swapHandovers(conn net.Conn, dialled, known bool) error {
	handovers := &d.replica.Seals().Handovers
	return inTurn(dialled, func() error {
		if !known {
			return writeMessage(conn, chain.Handovers{}.Append(nil))
		}
		return writeMessage(conn, slices.Concat(handovers.Incomplete(), handovers.Latest()).Append(nil))
	}, func() error {
		if !known {
			return skipMessage(conn)
		}
		return d.hear(conn, known, func(data []byte) error {
			theirs, err := chain.Decode[chain.Handovers](data)
			if err != nil {
				return err
			}
			return handovers.Take(*theirs...)
		})
	})
}
