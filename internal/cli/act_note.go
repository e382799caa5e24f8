package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kestrel/chain"
	"kestrel/internal/state/fsync"
	"kestrel/internal/state/keyfile"
)

// keyNotes are what an operator's key remembers of one chain. Any two quorums of operators share a key, so what one key refuses cannot be approved.
// The notes lie beside the key's file, or else in the user's folder of settings.
type keyNotes struct {
	// folders are where a note may be written, the best first. named is that of the key's name, which may be a link. Earlier builds wrote there.
	folders, named []string
	prefix         string
	// noSettings says why there is no folder of settings.
	noSettings error
}

// actNote ends the name of a note that holds an act, without its signatures.
const actNote = ".signed"

func notesOf(keyName string, key chain.PublicKey, id chain.Hash) keyNotes {
	notes := keyNotes{prefix: fmt.Sprintf("%x.%x", key[:8], id[:8])}
	if _, err := os.Stat(keyName); err == nil {
		notes.folders, notes.named = []string{keyfile.Folder(keyName)}, []string{filepath.Dir(keyName)}
	}
	var settings string
	if settings, notes.noSettings = os.UserConfigDir(); notes.noSettings == nil {
		notes.folders = append(notes.folders, filepath.Join(settings, "kestrel"))
	}
	return notes
}

// add notes an act that a cold start could undo, and keeps the key from signing two successors.
func (n keyNotes) add(act *chain.Act) error {
	if _, appoints := act.Change.(*chain.SetCompliance); act.IsCompliance() && !appoints {
		return nil
	}
	switch change := act.Change.(type) {
	case *chain.Succeed:
		note := change.Successor.String() + "\n"
		path, saved, err := n.keep(n.prefix+".successor", note)
		if err != nil {
			return fmt.Errorf("cannot note which successor this key signs: %w", err)
		} else if saved != note {
			return fmt.Errorf("this key has signed another successor of the chain, as %s shows, and with two the same money would exist twice. "+
				"Start that one, and end it in turn. Only if it never ran, and every signed copy of its act is destroyed, delete that file", path)
		}
	case *chain.SetValidators, *chain.SetOperators, *chain.End, *chain.ColdStart:
	case *chain.Issue, *chain.Redeem: // These are many, and no operator's.
		return nil
	default:
		_ = n.addAct(act) // It only shows that the chain has run, and must not hold up a cap on a thief.
		return nil
	}
	return n.addAct(act)
}

func (n keyNotes) addAct(act *chain.Act) error {
	unsigned, digest := *act, act.Digest()
	unsigned.Approvals = nil
	note, _ := unsigned.MarshalJSON() // It holds only a name, a number and bytes.
	path, saved, err := n.keep(fmt.Sprintf("%s.%x%s", n.prefix, digest[:8], actNote), string(note))
	if err == nil && saved != string(note) {
		err = fmt.Errorf("%s is damaged, so delete it", path)
	}
	if err != nil {
		return fmt.Errorf("cannot note that this key signs the act: %w", err)
	}
	return nil
}

// keep saves a note unless there is one of its name, and returns the one that counts.
func (n keyNotes) keep(name, note string) (path, saved string, err error) {
	for _, folder := range slices.Concat(n.folders, n.named) {
		path = filepath.Join(folder, name)
		if text, err := os.ReadFile(path); !errors.Is(err, fs.ErrNotExist) {
			return path, string(text), err
		}
	}
	failures := n.noSettings
	for _, folder := range n.folders {
		path = filepath.Join(folder, name)
		err := errors.Join(os.MkdirAll(folder, 0o700), fsync.Create(path, []byte(note)))
		if err == nil || errors.Is(err, fs.ErrExist) {
			text, err := os.ReadFile(path)
			return path, string(text), err
		}
		failures = errors.Join(failures, err)
	}
	return "", "", failures
}

// checkColdStart refuses an order to resume from before an act that the key has signed, unless that is excused.
func (n keyNotes) checkColdStart(act *chain.Act, excused []chain.Hash) error {
	order, ok := act.Change.(*chain.ColdStart)
	if !ok {
		return nil
	}
	signed, err := n.acts()
	if err != nil {
		return fmt.Errorf("cannot tell what this key has signed: %w", err)
	}
	var forgotten []string
	for _, earlier := range signed {
		if order.Forgets(earlier) && !slices.Contains(excused, earlier.Digest()) {
			forgotten = append(forgotten, fmt.Sprintf("act %v:\n%s\n", earlier.Digest(), earlier.Change.Describe("")))
		}
	}
	if forgotten == nil {
		return nil
	}
	return fmt.Errorf("this key has signed what the order leaves out, so the disks may be old, and the order would begin a second chain.\n\n%s\n"+
		"Reach the present validators, or draft the order at one with a newer disk. Only if you know that such an act never took effect, name it with --never-took-effect", strings.Join(forgotten, "\n"))
}

func (n keyNotes) acts() (acts []*chain.Act, err error) {
	seen := map[string]bool{}
	for _, folder := range slices.Concat(n.folders, n.named) {
		files, err := os.ReadDir(folder)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, file := range files {
			if !strings.HasPrefix(file.Name(), n.prefix+".") || !strings.HasSuffix(file.Name(), actNote) || seen[file.Name()] {
				continue
			}
			seen[file.Name()] = true
			act, path := new(chain.Act), filepath.Join(folder, file.Name())
			text, err := os.ReadFile(path)
			if err == nil {
				err = act.UnmarshalJSON(text)
			}
			if err != nil {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
			acts = append(acts, act)
		}
	}
	return acts, nil
}
