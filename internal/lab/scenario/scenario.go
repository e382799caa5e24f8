// Package scenario reads and checks the files that describe a run: a network, its load and its faults.
//
// It holds only data, so a run on real processes and a simulated one can share it. It opens no socket and reads no clock.
package scenario

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"kestrel/internal/lab/geo"
	"kestrel/internal/textfile"
)

// A Scenario is a network, its load, and what goes wrong meanwhile.
type Scenario struct {
	Validators int `json:"validators"`
	Readers    int `json:"readers"`
	// Sliced is how many sliced nodes serve the shops.
	Sliced int `json:"sliced,omitempty"`
	// Hubs take the sites in turn, and become the parents of their sites' sliced nodes. With HubMbit, each has one parent, beyond a link of that size.
	Hubs     int     `json:"hubs,omitempty"`
	HubMbit  float64 `json:"hub_mbit,omitempty"`
	Accounts int     `json:"accounts"`
	// LaterAccounts were opened after the genesis. Their indexes follow those of Accounts.
	LaterAccounts int `json:"later_accounts,omitempty"`
	// P256Percent of the accounts sign with P-256, as passkeys and phones' secure chips do.
	P256Percent int `json:"p256_percent,omitempty"`
	// Balance is each account's opening balance, in millionths.
	Balance uint64 `json:"balance"`
	// Map says where everybody is. It is no part of the file, and without it there are no distances.
	Map *geo.Map `json:"-"`
	// Uneven makes the validators' hosts differ in speed, and slow down now and then.
	Uneven Unevenness `json:"uneven,omitempty"`
	// AnchorSync is added to each sync of a validator's anchor.
	AnchorSync Duration `json:"anchor_sync,omitempty"`
	// LoseUnsynced makes a real validator that is killed lose what it has not synced. A simulated one always may.
	LoseUnsynced bool `json:"lose_unsynced,omitempty"`

	// The load is the trace in this file, or else the built-in mix.
	Trace    string   `json:"trace,omitempty"`
	Rate     float64  `json:"rate,omitempty"`
	Duration Duration `json:"duration,omitempty"`
	Surges   []Surge  `json:"surges,omitempty"`
	Bursts   Bursts   `json:"bursts,omitzero"`
	Mix      Mix      `json:"mix,omitempty"`
	AccountUsage
	// BusyShop is the share of the mix's purchases that one shop gets.
	BusyShop float64 `json:"busy_shop,omitempty"`

	Faults []Fault `json:"faults,omitempty"`
	Expect Expect  `json:"expect,omitzero"`
}

// PeakRate returns the highest rate of the built-in mix, or 0 for a trace.
func (s *Scenario) PeakRate() float64 {
	peak := s.Rate
	for _, surge := range s.Surges {
		peak = max(peak, surge.Rate)
	}
	return peak
}

// Expect is what must happen for a run to have shown anything.
type Expect struct {
	// Revoked, if given, says whether some shop must have a 'paid' taken back, or none may.
	Revoked *bool `json:"revoked,omitempty"`
}

// A Duration is written as in Go: "80ms", "1m30s".
type Duration time.Duration

func (d Duration) String() string { return time.Duration(d).String() }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if err == nil && parsed < 0 {
		err = fmt.Errorf("%s is negative", text)
	}
	*d = Duration(parsed)
	return err
}

// Read reads a scenario's file. The network has the default's map, and its shape where the file is silent.
func Read(path string, defaults Scenario) (Scenario, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return Scenario{}, err
	}
	s, err := Parse(text, defaults)
	if err != nil {
		return Scenario{}, fmt.Errorf("%s: %w", path, err)
	}
	if s.Trace != "" && !filepath.IsAbs(s.Trace) {
		s.Trace = filepath.Join(filepath.Dir(path), s.Trace)
	}
	return s, nil
}

// Parse is like Read for a scenario in JSON.
func Parse(text []byte, defaults Scenario) (Scenario, error) {
	s := Scenario{Validators: defaults.Validators, Readers: defaults.Readers, Sliced: defaults.Sliced, Accounts: defaults.Accounts, LaterAccounts: defaults.LaterAccounts, Balance: defaults.Balance, Map: defaults.Map, Mix: defaults.Mix}
	s.P256Percent, s.AccountUsage, s.AnchorSync = defaults.P256Percent, defaults.AccountUsage, defaults.AnchorSync
	if err := json.Unmarshal(text, &s); err != nil {
		return s, err
	}
	return s, s.Check()
}

// Check finds what would stop the scenario from running, before anything is started.
func (s *Scenario) Check() error {
	switch {
	case s.Trace != "" && s.Rate != 0:
		return errors.New("a scenario has a trace or a rate, not both")
	case s.Trace == "" && (s.Rate <= 0 || s.Duration <= 0):
		return errors.New("a scenario needs a trace, or a rate and a duration")
	case s.Trace != "" && s.Bursts.Size != 0:
		return errors.New("bursts are part of the built-in mix, and cannot be added to a trace")
	case s.Trace != "" && s.Mix == Retail:
		return errors.New("a scenario has a trace or a mix, not both")
	case !(s.BusyShop >= 0 && s.BusyShop <= 1) || s.Trace != "" && s.BusyShop != 0:
		return errors.New("a busy shop gets a share from 0 to 1 of the built-in mix")
	case s.Bursts.Pinned && s.Bursts.Lane >= s.Validators:
		return fmt.Errorf("the busiest lane cannot be %d among %d validators", s.Bursts.Lane, s.Validators)
	case !(s.Uneven >= 0 && s.Uneven <= mostUnevenness):
		return fmt.Errorf("uneven is a share from 0 to %v, not %v", mostUnevenness, s.Uneven)
	}
	if err := errors.Join(s.regions().CheckValidators(s.Validators), CheckSurges(s.Surges, time.Duration(s.Duration)), s.CheckAccountUsage()); err != nil {
		return err
	}
	for i := range s.Faults {
		if err := s.Faults[i].check(s); err != nil {
			return fmt.Errorf("the fault at %s: %w", s.Faults[i].At, err)
		}
	}
	return nil
}

// regions returns the map by which "region:N" is understood. A run without a map still has the built-in regions as targets.
func (s *Scenario) regions() *geo.Map {
	if s.Map == nil {
		return geo.Regions()
	}
	return s.Map
}
