package election

import (
	"testing"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
)

// A validator that lacks its epoch's base reports an empty disk, whatever it remembers.
func TestAFoundersFirstIncarnationIsNotTakenForNewWhileItFetchesABase(t *testing.T) {
	t.Parallel()
	later := chainlog.Incarnation{ID: 7, Since: 30}
	fetching := State{HardState: chainlog.HardState{Term: chain.Epoch(1).FirstRound().Start(), Trust: chainlog.DiskEmpty}}
	prepared := State{HardState: chainlog.HardState{Trust: chainlog.DiskEmpty}}
	if !superseded(&fetching, later) || superseded(&prepared, later) {
		t.Error("only the one that is prepared for a first start claims no memory")
	}
}

func TestALateStatusOfAnEndedProcessDoesNotSupersedeItsSuccessor(t *testing.T) {
	t.Parallel()
	e, present := onEmptyDisk(t), chainlog.Incarnation{ID: 2, Since: 30}
	for _, heard := range []chainlog.Incarnation{{ID: 1}, {ID: 2}, present, {ID: 1}} {
		e.detector.Peers[1].Live = heard == present
		e.noteIncarnation(1, &State{Incarnation: heard})
		e.log.Commit()
		ticket, _, _ := e.log.Unsynced()
		e.log.Synced(ticket)
	}
	if latest, _ := e.log.Sighted(1); latest != present {
		t.Errorf("it takes %+v for the latest", latest)
	}
}

func TestALateStatusOfAnEndedProcessCostsNoAnchorsProof(t *testing.T) {
	t.Parallel()
	e, present := onEmptyDisk(t), chainlog.Incarnation{ID: 2, Since: 30}
	sync := func() {
		e.log.Commit()
		ticket, _, _ := e.log.Unsynced()
		e.log.Synced(ticket)
	}
	e.log.NoteSighting(1, present) // as its disk has it
	sync()
	e.detector.Peers[1].Live = false
	e.noteIncarnation(1, &State{Incarnation: chainlog.Incarnation{ID: 1}})
	sync()
	e.detector.Peers[1].Live = true
	e.noteIncarnation(1, &State{HardState: chainlog.HardState{Trust: chainlog.DiskProven}, Incarnation: present, anchored: true})
	if latest, _ := e.log.Sighted(1); latest != present || e.outdated[1] {
		t.Errorf("it takes %+v for the latest incarnation", latest)
	}
}

func TestADiskStopsCountingAsProvenBeforeThatIsSynced(t *testing.T) {
	t.Parallel()
	e := onEmptyDisk(t)
	e.log.Trust = chainlog.DiskProven
	e.log.Commit()
	ticket, _, _ := e.log.Unsynced()
	if e.log.Synced(ticket); e.State().Trust != chainlog.DiskProven {
		t.Fatal("the disk is not proven to begin with")
	}
	e.DistrustDisk()
	e.testify(7, 5)
	if e.findFence(); e.fence != 0 || e.State().Trust != chainlog.DiskUnproven {
		t.Errorf("with one other witness of three its fence is %d, and it reports the trust %d", e.fence, e.State().Trust)
	}
}
