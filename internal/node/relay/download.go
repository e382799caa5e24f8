package relay

import (
	"errors"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/tree"
	"kestrel/internal/state/replica"
)

// A node loads one snapshot at a time, from its upstream. To send another is no lie, but ends the link.
var errOutOfTurn = errors.New("a snapshot came from the second of two streams, or not from where it had stopped")

// A download is one upstream's share in the replica's Download, which outlasts it.
type download struct {
	from    tree.Link
	started time.Duration
	// bytes counts all that has come, and certified what has come under a head that was found true.
	bytes, certified int
	// loaded says that this upstream has already brought a whole snapshot.
	loaded bool
	// question asks the upstream to prove that the snapshot extends our chain, and proof is its answer.
	question *wantAncestor
	proof    *chain.Ancestor
}

// A snapshotTimer knows when the latest snapshot began to arrive, and how long one took since the node was last current.
type snapshotTimer struct{ began, took time.Duration }

// cost returns twice as many partial blocks as are made while a snapshot loads. One that saves no more would leave the node as far behind, whoever sent it.
func (t *snapshotTimer) cost() uint64 { return uint64(2 * t.took / chain.PartialInterval) }

// A snapshot gets downloadGrace, and then must come at downloadRate bytes a second or more.
// Where no seed does better, leastDownloadRate is enough.
const (
	downloadGrace     = 2 * time.Second
	downloadRate      = 256 << 10
	leastDownloadRate = 16 << 10
)

// excuses reports whether the download is a reason for our head to stand still. An upstream's
// second is none: every block has a true snapshot, so it could send one after another for ever.
func (d *download) excuses(now time.Duration) bool { return d.keeps(now, downloadRate) }

// keeps reports whether it is the upstream's first, and has come at so many bytes a second.
func (d *download) keeps(now time.Duration, rate float64) bool {
	return !d.loaded && (now-d.started-downloadGrace).Seconds()*rate <= float64(d.certified)
}

// load takes a chunk of a snapshot. An upstream may begin only once, or it could keep us loading for ever.
func (f *Follower) load(from *uplink, piece *chunk) error {
	now, snapshot := f.server.now(), f.config.Replica.Download()
	switch next, first := snapshot.Cursor(), f.download.from != from.id; {
	case from.id != f.node.Upstream():
		return errOutOfTurn
	case first && (piece.at.Offset == 0 || piece.at == snapshot.Resume()):
		f.download = download{from: from.id, started: now, loaded: f.download.loaded}
	case first || piece.at != next:
		return errOutOfTurn
	}
	if piece.at.Offset == 0 {
		f.snapshots.began = now
	}
	if err := snapshot.Add(piece.at, piece.data); err != nil {
		return err
	}
	at, certified := snapshot.Position()
	if f.download.bytes += len(piece.data); certified {
		f.download.certified += len(piece.data)
	}
	if f.download.excuses(now) {
		f.node.Loading(now)
	} else if f.download.keeps(now, leastDownloadRate) {
		f.node.LoadingSlowly(now)
	}
	// The stream has ended, so our lock stays where it is until the snapshot is loaded.
	locked := f.progress().Locked
	if certified && f.download.question == nil && locked > 0 && at.Seq > locked {
		f.download.question = &wantAncestor{seq: locked, descendant: at.Seq}
		from.send(f.download.question.encode())
	}
	return f.restore(from)
}

// takeProof gives up a download as soon as the upstream says that it cannot prove it.
func (f *Follower) takeProof(from *uplink, answer *ancestorAnswer) error {
	if question := f.download.question; question == nil || *question != answer.wantAncestor || f.download.proof != nil {
		return nil // it is for one of our followers
	}
	if f.download.proof = answer.proof; answer.proof == nil {
		return replica.ErrUnprovenSnapshot
	}
	return f.restore(from)
}

// restore loads the snapshot once all of it has arrived, and its proof.
func (f *Follower) restore(from *uplink) error {
	d := f.download
	if !f.config.Replica.Download().Complete() || d.question != nil && d.proof == nil {
		return nil
	}
	f.download = download{loaded: true}
	if err := f.config.Replica.Restore(d.proof); err != nil {
		return err
	}
	f.config.Log.Info("loaded a snapshot", "seq", f.progress().Locked, "bytes", d.bytes, "from", from.url)
	f.snapshots.took = f.server.now() - f.snapshots.began
	if !d.loaded {
		f.node.Loading(f.server.now())
	}
	f.follow(from, tree.Urgent)
	return nil
}
