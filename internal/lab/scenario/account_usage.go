package scenario

import (
	"errors"
	"fmt"
	"time"
)

// AccountUsage changes which accounts the built-in mix names. The zero value changes nothing.
type AccountUsage struct {
	ColdStorm Span    `json:"cold_storm,omitzero" placeholder:"20s-50s" help:"In this span, draw every payer and payee evenly from all accounts. Before it, use only 100,000."`
	Openings  float64 `json:"openings,omitzero" placeholder:"N" help:"Pay so many new accounts a second (default: 1% of the rate)."`
}

// HasStorm reports whether ColdStorm is set.
func (u AccountUsage) HasStorm() bool { return u.ColdStorm != Span{} }

// CheckAccountUsage fails if the scenario's load cannot have it.
func (s *Scenario) CheckAccountUsage() error {
	const mostOpenings = 0.9 // Some purchases are declined.
	switch {
	case s.AccountUsage == AccountUsage{}:
	case s.Trace != "":
		return errors.New("storms and openings are part of the built-in mix, and cannot be added to a trace")
	case s.ColdStorm.Until > time.Duration(s.Duration):
		return fmt.Errorf("the storm %v must end before the load does", s.ColdStorm)
	case !(s.Openings >= 0 && s.Openings <= mostOpenings*s.Rate):
		return fmt.Errorf("%v purchases a second can open 0 to %v accounts, not %v", s.Rate, mostOpenings*s.Rate, s.Openings)
	}
	return nil
}
