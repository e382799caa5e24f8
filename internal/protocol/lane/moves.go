package lane

import (
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// MovesPerBeat is how many moves between homes all lanes together take for each partial block. A move changes its homes' tries on
// the beat, at the proposer and then at each read node, where every payment waits for it. journal/homes.md has the cost.
const MovesPerBeat = 160

// Moves keeps a lane to its share of those. The zero value has taken none.
type Moves struct {
	beat  time.Duration
	taken int
	// payers have had one of them.
	payers map[chain.Address]bool
}

// Admit is [Lane.Admit] for a move, at one of so many lanes. The last half of a beat's share is only for payers who have had none of it.
func (m *Moves) Admit(l *Lane, p *chain.Payment, slot chain.Slot, now time.Duration, lanes int) (api.Acceptance, *api.Error) {
	if beat := now.Truncate(chain.PartialInterval); beat != m.beat || m.payers == nil {
		*m = Moves{beat: beat, payers: map[chain.Address]bool{}}
	}
	if share := MovesPerBeat / lanes; m.taken >= share || m.taken >= share/2 && m.payers[p.Payer] {
		return api.Acceptance{}, api.Refusef(api.CodeOverloaded, "the lane has no room for another move between homes").After(chain.SlotDuration)
	}
	before := l.Waiting()
	acceptance, refusal := l.Admit(p, slot)
	if l.Waiting() > before { // Anyone can replay a move.
		m.taken++
		m.payers[p.Payer] = true
	}
	return acceptance, refusal
}
