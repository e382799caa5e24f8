package cli

import "log/slog"

// retiredFlags do nothing. They let a node start with the settings that the previous release needs, so that it can be rolled back.
type retiredFlags struct {
	ForksSettledThrough uint64 `hidden:""`
}

func (f *retiredFlags) warnOfRetired(log *slog.Logger) {
	if f.ForksSettledThrough != 0 {
		log.Warn("forks-settled-through is ignored. A data folder remembers the forks that it has settled, and from version 3 of the protocol on they halt no node. " +
			"Switch to that version before you replace a disk, and then remove the setting")
	}
}
