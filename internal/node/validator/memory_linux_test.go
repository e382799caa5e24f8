package validator

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/protocol/seal"
)

func TestEmptiedValidatorsSaySoWhateverTheyHaveFetched(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newHosts(t, 3)
		n.stopAll()
		n.members[0].dir, n.members[1].dir = t.TempDir(), t.TempDir()
		for v := range n.members {
			n.boot(v)
		}
		time.Sleep(10 * time.Second)
		for v, m := range n.members {
			var answer api.Epochs
			n.check(m.Call(t.Context(), api.MethodEpochs, api.EpochsParams{Protocol: chain.LatestProtocol}, &answer))
			if answer.Log == nil || answer.Log.Forgetful != (v < 2) {
				t.Errorf("validator %d says %+v", v, answer.Log)
			}
		}
		end := chain.EndProof{Act: &chain.Act{Chain: n.Genesis.Network.ID, Change: &chain.End{Nonce: chain.Hash{1}}}}
		for _, key := range n.OperatorKeys {
			end.Act.Approve(key)
		}
		for v, m := range n.members {
			var answer api.Seal
			n.check(m.Call(t.Context(), api.MethodEnd, api.EndParams{End: end.Append(nil)}, new(api.Epochs)))
			time.Sleep(time.Second)
			n.check(m.Call(t.Context(), api.MethodSeal, api.SealParams{Testimony: true}, &answer))
			if (len(answer.Reports) == 0) != (v < 2) {
				t.Errorf("validator %d signs %d reports for an export", v, len(answer.Reports))
			}
		}
		n.stopAll()
	})
}

func TestAValidatorNotesTheEndBeforeItReports(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newHosts(t, 3)
		n.beginEpochIn(chain.LatestProtocol, 0)
		time.Sleep(3 * time.Second)
		end := chain.EndProof{Act: &chain.Act{Chain: n.Genesis.Network.ID, Change: &chain.End{Nonce: chain.Hash{1}}}}
		for _, key := range n.OperatorKeys {
			end.Act.Approve(key)
		}
		var answer api.Seal
		n.check(n.members[0].Call(t.Context(), api.MethodEnd, api.EndParams{End: end.Append(nil)}, new(api.Epochs)))
		n.check(n.members[0].Call(t.Context(), api.MethodSeal, api.SealParams{Testimony: true}, &answer))
		if notes := (recordFile[seal.Note]{path: n.notePath(0)}); len(answer.Reports) != 1 || !notes.read().Ended() {
			t.Errorf("it has signed %d reports, with the note %+v", len(answer.Reports), notes.read())
		}
		n.stopAll()
	})
}

func TestARestoredBackupKeepsWhatItsHostHasNoted(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newHosts(t, 3)
		time.Sleep(3 * time.Second)
		n.stopAll()
		notes := recordFile[seal.Note]{path: n.notePath(0)}
		want, backup := notes.read(), n.members[0].dir+"-backup"
		must(Backup(t.Context(), n.members[0].dir, backup, 0))
		n.members[0].dir, want.Partial = backup, true
		for range 2 {
			n.boot(0)
			time.Sleep(time.Second)
			if n.stop(0); want.Seq == 0 || notes.read() != want {
				t.Errorf("the note is %+v, want %+v", notes.read(), want)
			}
		}
	})
}
