package signstate

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/seal"
)

func TestTheModelsRunThisTable(t *testing.T) {
	var want strings.Builder
	want.WriteString("/* The votes in signstate.Table. A test there holds this file to it. */\n")
	for i, name := range [keepers]string{"OWN_HOST", "RETIRED_HOST", "FOUNDERS_ANCHOR", "NEWCOMERS_ANCHOR", "USED_ANCHOR"} {
		fmt.Fprintf(&want, "#define %s %d\n", name, i)
	}
	for i, name := range [findings]string{"BEHIND", "UNMATCHED", "DOUBTED", "MATCHED"} {
		fmt.Fprintf(&want, "#define %s %d\n", name, i)
	}
	fmt.Fprintf(&want, "#define LOST %d\n#define UNPROVEN %d\n#define PROVEN %d\n", chainlog.DiskEmpty, chainlog.DiskUnproven, chainlog.DiskProven)
	want.WriteString("/* Each row has a hexadecimal digit for each finding, from the right. */\n#define ROW(keeper) (")
	for keeper, row := range Table {
		digits := 0
		for finding, rights := range row {
			digits |= int(rights.Vote) << (4 * finding)
		}
		fmt.Fprintf(&want, " \\\n\t((keeper) == %d) * %5d + /* %04x */", keeper, digits, digits)
	}
	want.WriteString(" \\\n\t0)\n#define VOTE(keeper, finding) (ROW(keeper) >> 4 * (finding) & 15)\n")
	if got, err := os.ReadFile("../../../model/table.h"); string(got) != want.String() {
		t.Errorf("model/table.h (%v) should be:\n%s", err, &want)
	}
}

func TestWhatAValidatorMayDoWhenItStarts(t *testing.T) {
	network := chaintest.NewNetwork(3, 1, 0)
	founder, newcomer := network.ValidatorKeys[0].Public(), network.NewValidatorKey().Public()
	first, second, other := chainlog.SyncMarker{Boot: 7, Ticket: 4}, chainlog.SyncMarker{Boot: 7, Ticket: 5}, chainlog.SyncMarker{Boot: 8}
	sound := chainlog.Disk{Trust: chainlog.DiskRejoined, Head: 9, Written: first}
	anchor := func(synced, kept chainlog.SyncMarker) State {
		return State{Stage: Anchored, Synced: synced, Kept: kept, Locked: 9}
	}
	for name, test := range map[string]struct {
		Memory
		disk chainlog.Disk
		key  chain.PublicKey
		want Rights
	}{
		"a reboot":                             {Memory{State: anchor(first, first)}, sound, founder, proven},
		"a backup that is as new":              {Memory{State: anchor(first, first), Retired: true}, sound, founder, proven},
		"a cut between the two syncs":          {Memory{State: anchor(first, first)}, chainlog.Disk{Trust: sound.Trust, Head: 9, Written: second}, founder, proven},
		"a cut before a process's first":       {Memory{State: anchor(first, first)}, chainlog.Disk{Trust: chainlog.DiskProven, Head: 9, Written: other, Inherited: first}, founder, proven},
		"an image, with its host's marker":     {Memory{State: anchor(second, second), Marker: first}, sound, founder, lost},
		"a disk that is put back":              {Memory{State: anchor(other, first)}, sound, founder, unproven},
		"a lost disk that has yet to rejoin":   {Memory{State: anchor(first, other)}, chainlog.Disk{Head: 9, Written: first}, founder, lost},
		"a founder's fresh anchor":             {Memory{State: State{Stage: Fresh, Born: founder}}, chainlog.Disk{}, founder, lost},
		"a newcomer's":                         {Memory{State: State{Stage: Fresh, Born: newcomer}}, chainlog.Disk{}, newcomer, proven},
		"another key beside a fresh anchor":    {Memory{State: State{Stage: Fresh, Born: founder}}, chainlog.Disk{}, newcomer, lost},
		"an adoption":                          {Memory{State: State{Stage: Adopting}, Marker: first}, sound, founder, proven},
		"an adoption after a reboot":           {Memory{State: State{Stage: Adopting}}, sound, founder, unproven},
		"no anchor, and a note beyond the log": {Memory{State: State{Note: seal.Note{Seq: 10}}, Marker: first}, sound, founder, lost},
		"no anchor, and a retired disk":        {Memory{Marker: first, Retired: true}, sound, founder, left},
	} {
		if got, verdict := test.Judge(test.disk, network.Network, test.key); got != test.want || verdict.Trust != got.Vote {
			t.Errorf("%s gives %+v and %+v", name, got, verdict)
		}
	}
}

// The note may have been copied to another host, which has sealed more.
func TestEvenASoleValidatorDoesNotSealOnARetiredNote(t *testing.T) {
	memory, network := Memory{State: State{Note: seal.Note{Seq: 9}}, Retired: true}, chaintest.NewNetworkIn(5, 1, 1, 0)
	rights, _ := memory.Judge(chainlog.Disk{Trust: chainlog.DiskRejoined, Head: 9}, network.Network, network.ValidatorKeys[0].Public())
	if rights.Seal || rights.Vote >= chainlog.DiskProven {
		t.Errorf("it has %+v", rights)
	}
}

func TestAnAnchorYieldsOnlyToAHostThatHasComeFurther(t *testing.T) {
	anchor := State{Stage: Anchored, Born: chain.PublicKey{1}, Locked: 9, Note: seal.Note{Seq: 5}}
	if got := anchor.Beside(State{Locked: 9}); got != anchor {
		t.Errorf("it becomes %+v", got)
	}
	if got := anchor.Beside(State{Locked: 10}); got != (State{Stage: Adopting, Locked: 10, Note: seal.Note{Seq: 5, Partial: true}}) {
		t.Errorf("it becomes %+v", got)
	}
}
