package chain

import (
	"cmp"
	"errors"
	"fmt"
)

// ErrOutdated means that the chain no longer serves a client of this code's version.
var ErrOutdated = errors.New("this client is too old, so update it")

// firstStatedClient is the first version whose clients go by the oldest client that a chain names. Earlier ones stop at any later version.
const firstStatedClient Protocol = 5

// packVersions returns the four bytes that stand for a version in an act and in a chain id. The upper two were always zero before they could name a client.
func packVersions(version, oldestClient Protocol) uint32 { return uint32(oldestClient<<16 | version) }

func unpackVersions(packed uint32) (version, oldestClient Protocol) {
	return Protocol(packed & 0xffff), Protocol(packed >> 16)
}

// checkVersions refuses what packVersions cannot hold, and an oldest client that could not be served.
func checkVersions(version, oldestClient Protocol) error {
	if version>>16 != 0 {
		return fmt.Errorf("the protocol has no version %d", version)
	}
	if oldestClient != 0 && (oldestClient < firstStatedClient || oldestClient > version) {
		return fmt.Errorf("in version %d of the protocol the oldest client cannot be of version %d: it is at least %d, and no later than the chain", version, oldestClient, firstStatedClient)
	}
	return nil
}

// EarlierClients returns the oldest client that a genesis or a switch to the version must name in order to serve all that it can.
// That is 0 if the version serves no earlier one, or if this code does not know it.
func (p Protocol) EarlierClients() Protocol {
	if oldest := p.Rules().OldestClient; oldest < p && p <= LatestProtocol {
		return oldest
	}
	return 0
}

// oldestClientAfter returns the [Committee.OldestClient] of the epoch. A switch that names none shuts out every earlier client.
func (e *NewEpoch) oldestClientAfter(previous *Committee) Protocol {
	if e.Protocol == previous.Protocol {
		return cmp.Or(e.OldestClient, previous.OldestClient)
	}
	return cmp.Or(e.OldestClient, e.Protocol)
}

// After returns the committee as far as the decision alone determines it, given the one before.
func (e *NewEpoch) After(previous *Committee, seats []Seat) *Committee {
	return &Committee{Epoch: e.Epoch, Protocol: e.Protocol, OldestClient: e.oldestClientAfter(previous), Seats: seats}
}

// CheckSwitch says why no new act should lead from a committee to this epoch.
// It is no rule of the ledger, since chains have made such switches, and a build cannot know what later versions need.
func (e *NewEpoch) CheckSwitch(previous *Committee) error {
	to := e.Protocol.Rules()
	if e.Protocol > previous.Protocol && e.Protocol < OldestLiveProtocol && to.RequestsPaidOnce {
		return fmt.Errorf("a request could be paid on both sides of a switch from version %d of the protocol to %d, so go straight to %d", previous.Protocol, e.Protocol, LatestProtocol)
	}
	if oldest := e.oldestClientAfter(previous); oldest < to.OldestClient {
		return fmt.Errorf("a client of version %d would misread version %d of the protocol", oldest, e.Protocol)
	}
	return nil
}

// ServesThisCode fails with an [ErrOutdated] if the committee's epoch needs a later client than this code is.
func (c *Committee) ServesThisCode() error {
	if c.OldestClient > LatestProtocol {
		return fmt.Errorf("%w: the chain runs version %d of the protocol and serves clients from version %d on, but it implements only %d", ErrOutdated, c.Protocol, c.OldestClient, LatestProtocol)
	}
	return nil
}
