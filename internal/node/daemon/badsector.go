package daemon

import "kestrel/internal/state/store"

// SetAsideBadSector comes before Open. If a file that cannot be read keeps stopping the node, it sets the data aside, so that the node
// catches up as if it had none. But it does so only if isSpare finds that the chain runs without this node, and that it can get its history back.
func SetAsideBadSector(s Settings, isSpare func() bool) error {
	file := store.TakeBadSector(s.Data)
	if file == "" {
		return nil
	}
	if !isSpare() {
		s.Log.Error("a bad sector keeps stopping this node, but its data stays, because the chain may need its vote or its history; mend or copy the disk", "file", file)
		return nil
	}
	aside, err := store.SetAside(s.Data)
	if err == nil {
		s.Log.Warn("starting again with an empty store", "cause", "a bad sector in "+file, "old_data", aside)
	}
	return err
}
