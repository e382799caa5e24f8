package chain

import (
	"errors"
	"fmt"
)

// A home gathers accounts, so that a small node can follow just their payments. It is named by its keeper, which is an
// ordinary account. Both sides must agree: the keeper admits an account, and then that account sets its home.

const setHomeCode, admitCode, removeCode = 40, 41, 42

const (
	// HomesTable has a record for each account that has a home. The value is the keeper's address.
	HomesTable Table = 30
	// AdmissionsTable has a record for each account that may join a home and has yet to, under the keeper and that account.
	AdmissionsTable Table = 31
)

// AdmissionSeconds is how long an account has to join the home that admitted it.
const AdmissionSeconds = 7 * 24 * 60 * 60

// HomeKey returns the key of the record that names an account's home.
func HomeKey(account Address) RecordKey { return HomesTable.Key(account[:]) }

// AdmissionKey returns the key of the record that lets an account join a home.
func AdmissionKey(keeper, account Address) RecordKey {
	return AdmissionsTable.Key(keeper[:], account[:])
}

var (
	setHomeKind = homeKind("set_home", setHomeCode, executeSetHome)
	admitKind   = homeKind("admit_to_home", admitCode, executeAdmission)
	removeKind  = homeKind("remove_from_home", removeCode, executeRemoval)
)

func homeKind(name string, code uint8, execute func(Ledger, *Receipt) (Outcome, Reason)) Kind {
	return Kind{
		Name: name, Code: code, Right: MayManage, Execute: execute,
		Allowed:  func(r Rules) bool { return r.Slices },
		Describe: describeHomeChange,
		Leg: func(r *Receipt, i int) (Posting, bool) {
			return Posting{From: r.Payer, To: r.Payee, Type: Noted}, i == 0
		},
		Check: func(p *Purchase) error {
			if p.Amount != 0 || p.Reference != "" || p.Salt.MarksRequest() { // Anybody can name a shop, whose till must not take that for an order.
				return errors.New("a change to a home has no amount, reference or request")
			} else if p.Payee == (Address{}) && code != setHomeCode {
				return errors.New("an admission or a removal names an account")
			}
			return nil
		},
	}
}

func describeHomeChange(r *Receipt) string {
	switch code := r.Details.code(); {
	case code == admitCode:
		return fmt.Sprintf("admission of %v to the home of %v", r.Payee, r.Payer)
	case code == removeCode:
		return fmt.Sprintf("removal of %v from the home of %v", r.Payee, r.Payer)
	case r.Payee == Address{}:
		return fmt.Sprintf("%v leaving its home", r.Payer)
	}
	return fmt.Sprintf("%v joining the home of %v", r.Payer, r.Payee)
}

// IsHomeChange reports whether the purchase sets a home, or admits or removes an account.
func (p *Purchase) IsHomeChange() bool {
	return p.Details.code() >= setHomeCode && p.Details.code() <= removeCode
}

// IsMove reports whether the purchase may change an account's home.
func (p *Purchase) IsMove() bool { return p.IsHomeChange() && p.Details.code() != admitCode }

// SettingHome returns the purchase by which the payer moves to the home that the payee keeps, or leaves its home if the payee is zero.
func (p Purchase) SettingHome() (Purchase, error) { return p.withDetails(&setHomeKind, nil) }

// AdmittingToHome returns the purchase by which the payer lets the payee join the home that it keeps.
func (p Purchase) AdmittingToHome() (Purchase, error) { return p.withDetails(&admitKind, nil) }

// RemovingFromHome returns the purchase by which the payer takes that back, whether or not the payee has joined.
func (p Purchase) RemovingFromHome() (Purchase, error) { return p.withDetails(&removeKind, nil) }

// Mover returns the account whose home the payment may have changed, if there is one.
func (r *Receipt) Mover() (_ Address, ok bool) {
	switch code := r.Details.code(); {
	case r.Outcome != Paid:
	case code == setHomeCode:
		return r.Payer, true
	case code == removeCode:
		return r.Payee, true
	}
	return Address{}, false
}

// HomeAfter returns the home that the [Receipt.Mover] has after the payment, given the one before. Zero is no home.
func (r *Receipt) HomeAfter(before Address) Address {
	if r.Details.code() == setHomeCode {
		return r.Payee
	} else if before == r.Payer {
		return Address{}
	}
	return before
}

func homeOf(l Ledger, account Address) (keeper Address) {
	if record, ok := l.Record(HomeKey(account)); ok {
		copy(keeper[:], record.Value)
	}
	return keeper
}

func executeSetHome(l Ledger, r *Receipt) (Outcome, Reason) {
	admission := AdmissionKey(r.Payee, r.Payer)
	_, admitted := l.Record(admission)
	switch {
	case r.Payee == homeOf(l, r.Payer):
	case r.Payee == Address{}:
		l.Delete(HomeKey(r.Payer))
	case admitted || r.Payee == r.Payer:
		l.Delete(admission)
		l.Put(Record{Key: HomeKey(r.Payer), Owner: r.Payer, Value: r.Payee[:]})
	default:
		return Declined, NotAdmitted
	}
	return l.Post()
}

func executeAdmission(l Ledger, r *Receipt) (Outcome, Reason) {
	if r.Payee != r.Payer && homeOf(l, r.Payee) != r.Payer {
		l.Put(Record{Key: AdmissionKey(r.Payer, r.Payee), Owner: r.Payer, Deadline: l.Place().Slot.Second() + AdmissionSeconds})
	}
	return l.Post()
}

func executeRemoval(l Ledger, r *Receipt) (Outcome, Reason) {
	if l.Delete(AdmissionKey(r.Payer, r.Payee)); homeOf(l, r.Payee) == r.Payer {
		l.Delete(HomeKey(r.Payee))
	}
	return l.Post()
}
