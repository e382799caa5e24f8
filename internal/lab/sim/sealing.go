package sim

import (
	"kestrel/chain"
	"kestrel/internal/protocol/seal"
	"kestrel/internal/protocol/wire"
)

// A sealing drives a process's Sealer beside its core, as the real driver does.
type sealing struct {
	*process
	sealer   *seal.Sealer
	messages []seal.Received
	awaited  int
	// written says by which of the disk's batches each block was final, and had a supermajority's pledges.
	written [chain.StageSeal + 1][]writtenBlock
}

type writtenBlock struct {
	block uint64
	batch int
}

// startSealing does nothing unless the run has seals.
func (p *process) startSealing() {
	if p.w.seals {
		p.sealing = &sealing{process: p}
		p.sealing.sealer = seal.New(p.replica.Chain, p.sealing, p.signed().Note)
		p.sealing.tick()
	}
}

func (s *sealing) tick() {
	if !s.dead {
		s.step()
		s.w.after(seal.Interval, s.tick)
	}
}

// followCore comes after each step of the core.
func (s *sealing) followCore() {
	if s != nil && s.noteWritten(chain.StagePledge, s.replica.Tip(chain.Final).Block) {
		s.w.after(s.w.between(0, ms), s.step)
	}
}

func (s *sealing) noteWritten(allows chain.Stage, block uint64) (news bool) {
	if before := s.written[allows]; len(before) > 0 && before[len(before)-1].block >= block {
		return false
	}
	s.written[allows] = append(s.written[allows], writtenBlock{block, s.disk.Unsynced()})
	return true
}

// hasSynced reports whether no crash can take from the disk what allows a signature.
func (s *sealing) hasSynced(allows chain.Stage, block uint64) bool {
	for _, written := range s.written[allows] {
		if written.block >= block {
			return written.batch <= s.disk.durable
		}
	}
	return false
}

func (s *sealing) receive(from chain.Validator, data []byte) {
	m, err := seal.Decode(from, data)
	if err != nil {
		s.w.fail("%s rejects a message of v%d about seals: %v", s.name, from, err)
	}
	if s.messages = append(s.messages, m); len(s.messages) == s.awaited || !m.IsSignature() {
		s.w.after(s.w.between(0, ms), s.step)
	}
}

// Send implements wire.Sender.
func (s *sealing) Send(to chain.Validator, class wire.Class, message []byte) {
	s.w.notary.overhear(s, message)
	s.w.network.dispatch(s.process, to, class, message, parcel{data: message, aboutSeals: true})
}

func (s *sealing) step() {
	w := s.w
	if s.dead || w.now < s.pausedUntil || s.store.Err() != nil {
		return
	}
	messages := s.messages
	s.messages = nil
	s.sealer.Step(s.steady(), seal.Standing{Keys: s.keys, CaughtUp: s.view.Voting, NewKey: s.view.NewKey, Committed: s.view.Locked}, messages)
	if pledges := s.replica.Seals().Pledges(); pledges != nil {
		s.noteWritten(chain.StageSeal, pledges.Header.Block)
	}
	w.notary.inspect(s.node)
	if s.awaited = s.sealer.Awaited(); !s.sealer.BeginSync() {
		return
	}
	batches, note := s.disk.Unsynced(), s.sealer.Note()
	w.after(s.diskDelay(), func() {
		if s.dead {
			return
		}
		if err := s.disk.syncFirst(batches); err != nil {
			_ = s.store.Fail(err) // The core's next step finds it, and stops.
			return
		}
		s.saveNote(note)
		s.sealer.Synced()
		s.step()
	})
}
