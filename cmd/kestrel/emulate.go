package main

import (
	"encoding/json"
	"net"
	"time"

	"kestrel/internal/lab/disktest"
	"kestrel/internal/lab/netem"
	"kestrel/internal/lab/omit"
	"kestrel/internal/lab/waittrace"
	"kestrel/internal/node/daemon"
	"kestrel/internal/transport"
)

// emulationFlags are how a devnet puts its nodes on an emulated network.
type emulationFlags struct {
	Emulate        string        `placeholder:"FILE" and:"emulate" help:"Join a devnet's emulated network."`
	EmulateAs      string        `placeholder:"NAME" and:"emulate" help:"This node's name there, such as v3 or r17."`
	EmulateChild   string        `hidden:"" help:"For devnets: a sliced node's place on the emulated network, in JSON."`
	MarkerLifetime time.Duration `hidden:"" help:"For tests: replaces the 15 minutes for which a marker lasts. All validators need the same."`
	AnchorAnywhere bool          `hidden:"" help:"For devnets: lets the anchor share a file system with the data and the key."`
	AnchorDelay    time.Duration `hidden:"" help:"For benchmarks: adds this to each sync of the anchor."`
	TraceWaits     string        `hidden:"" help:"For benchmarks: notes in this file when the node handles each sub-block and partial block."`
	HoldUnsynced   bool          `hidden:"" help:"For tests: keeps what the database has not synced in this process, so that a kill loses it as a power cut would."`
}

// Apply implements cli.NodePlugin.
func (f *emulationFlags) Apply(s *daemon.Settings, api net.Listener) (_ net.Listener, err error) {
	if f.TraceWaits != "" {
		if s.Trace, err = waittrace.Open(f.TraceWaits); err != nil {
			return nil, err
		}
	}
	if s.AnchorAnywhere, s.AnchorDelay = f.AnchorAnywhere, f.AnchorDelay; f.HoldUnsynced {
		disktest.HoldUnsynced()
	}
	if f.EmulateChild != "" {
		var child netem.Child
		if err := json.Unmarshal([]byte(f.EmulateChild), &child); err != nil {
			return nil, err
		}
		s.Net, err = child.Net(transport.OS{})
		return api, err
	}
	if s.MarkerLifetime = f.MarkerLifetime; f.Emulate == "" {
		return api, nil
	}
	emulator, err := netem.Open(transport.OS{}, f.Emulate, f.EmulateAs)
	if err != nil {
		return nil, err
	}
	s.Net, s.WallClock = emulator, emulator.WallClock
	s.WrapSlices = (&omit.Fault{Chain: s.Genesis.Network.ID, While: emulator.Omits}).Wrap
	return emulator.Listener(api), nil
}
