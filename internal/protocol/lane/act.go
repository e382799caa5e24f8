package lane

import (
	"errors"
	"maps"

	"kestrel/api"
	"kestrel/chain"
)

// An actSend is an act that the lane has accepted.
type actSend struct {
	lastSlot chain.Slot
	version  uint64
	size     int
}

// AdmitAct is Admit for a payment that carries an act. It accepts only one that would take effect in the
// partial block after head, whose state is given. Anyone who sees an act can wrap it in many
// ways, so the lane holds one at a time for each subject. It does not even repeat an acceptance,
// so of two callers who send the same wrapping, only one can take the receipt for its own.
func (l *Lane) AdmitAct(p *chain.Payment, slot chain.Slot, state *chain.Governance, head uint64, committee *chain.Committee) (api.Acceptance, *api.Error) {
	if refusal := checkExpiry(p, slot); refusal != nil {
		return api.Acceptance{}, refusal
	}
	subject, size := p.Act.Change.Subject(), p.Act.Size()
	maps.DeleteFunc(l.acts, func(_ string, a actSend) bool { return a.lastSlot < slot })
	earlier, waiting := l.acts[subject]
	if _, _, err := state.Execute(p.Act, chain.Place{Seq: head + 1, Slot: slot, Committee: committee}); err != nil {
		return api.Acceptance{}, refuseAct(err)
	}
	if waiting && earlier.version == p.Act.Version {
		return api.Acceptance{}, api.Unsettled("the lane has accepted another send for this version, which may yet be dropped", chain.SlotDuration)
	}
	if l.actBytes()-earlier.size+size > chain.MaxLaneActBytes {
		return api.Acceptance{}, api.Refusef(api.CodeOverloaded, "the lane has no room for another act").After(chain.SlotDuration)
	}
	acceptance := l.place(p, slot)
	l.acts[subject] = actSend{acceptance.LastSlot, p.Act.Version, size}
	return acceptance, nil
}

// Reconsider lets a refusal of AdmitAct stand for good only if the locked state, whose slot and seq are given, would refuse the act in the same way.
// The lane's clock will not do: a block from before the act's deadline may still be open.
func Reconsider(refusal *api.Error, p *chain.Payment, slot chain.Slot, locked *chain.Governance, seq uint64, committee *chain.Committee) *api.Error {
	if refusal == nil || refusal.Data.Retry != api.RetryNever || refusal.Code == api.CodeExpired {
		return refusal
	}
	if _, _, err := locked.Execute(p.Act, chain.Place{Seq: seq + 1, Slot: slot, Committee: committee}); err == nil || refuseAct(err).Code != refusal.Code {
		return api.Unsettled("the answer would be "+refusal.Data.Reason+", but what decides that is not locked yet", chain.PartialInterval)
	}
	return refusal
}

func (l *Lane) actBytes() (total int) {
	for _, a := range l.acts {
		total += a.size
	}
	return total
}

func refuseAct(err error) *api.Error {
	code := api.CodeActNotAllowed
	switch {
	case errors.Is(err, chain.ErrSignature):
		code = api.CodeBadSignature
	case errors.Is(err, chain.ErrUnauthorized):
		code = api.CodeActUnauthorized
	case errors.Is(err, chain.ErrActVersionUsed):
		code = api.CodeActVersionUsed
	case errors.Is(err, chain.ErrActEarly):
		return api.Refusef(api.CodeActTooEarly, "%v", err).After(chain.SlotDuration)
	case errors.Is(err, chain.ErrActLate):
		code = api.CodeActTooLate
	}
	return api.Refusef(code, "%v", err)
}
