package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"kestrel/chain"
	"kestrel/internal/state/fsync"
)

// noteSuccessor keeps a key from signing two successors of one chain. Any two quorums of operators share a key, so no second can be approved.
// The note lies beside the key's file, or else in the user's folder of settings.
func noteSuccessor(act *chain.Act, keyName string, key chain.PublicKey) error {
	named, ok := act.Change.(*chain.Succeed)
	if !ok {
		return nil
	}
	name, note := fmt.Sprintf("%x.%x.successor", key[:8], act.Chain[:8]), named.Successor.String()+"\n"
	var paths []string
	if _, err := os.Stat(keyName); err == nil {
		paths = append(paths, filepath.Join(filepath.Dir(keyName), name))
	}
	settings, failures := os.UserConfigDir()
	if failures == nil {
		paths = append(paths, filepath.Join(settings, "kestrel", name))
	}
	for _, path := range paths {
		if err := compareNote(path, note); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for _, path := range paths {
		switch err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), fsync.Create(path, []byte(note))); {
		case err == nil, errors.Is(err, fs.ErrExist):
			return compareNote(path, note)
		default:
			failures = errors.Join(failures, err)
		}
	}
	return fmt.Errorf("cannot note which successor this key signs: %w", failures)
}

func compareNote(path, note string) error {
	saved, err := os.ReadFile(path)
	if err == nil && string(saved) != note {
		return fmt.Errorf("this key has signed another successor of the chain, as %s shows, and with two the same money would exist twice. "+
			"Start that one, and end it in turn. Only if it never ran, and every signed copy of its act is destroyed, delete that file", path)
	}
	return err
}
