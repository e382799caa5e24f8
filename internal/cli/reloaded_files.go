package cli

import (
	"log/slog"
	"os"

	"github.com/prometheus/client_golang/prometheus"
)

// reloadedFiles judges the files that a server reads again while it runs: its tokens, its groups and its certificate.
// A running server puts up with a mistake in those. So its next start must too, or one typo would keep every node down after a power cut.
type reloadedFiles struct {
	log *slog.Logger
	// settingUp says that the server has never run here. Its operator is then at hand, and is told of a mistake at once.
	settingUp bool
	refused   []func() bool
}

// isUnused reports whether no node has run on a data folder.
func isUnused(data string) bool {
	entries, _ := os.ReadDir(data) // Opening the folder reports any fault.
	return len(entries) == 0 || len(entries) == 1 && entries[0].Name() == "lost+found"
}

// opened takes the error of a file's first reading, and what tells from now on whether the file is refused.
func (r *reloadedFiles) opened(err error, refused func() bool) error {
	if err != nil && r.settingUp {
		return err
	} else if err != nil {
		r.log.Error("a file is refused, and counts as empty until it is mended", "error", err)
	}
	r.refused = append(r.refused, refused)
	return nil
}

func (r *reloadedFiles) collector() prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kestrel_refused_settings", Help: "How many of the settings access, groups, node-token and tls-cert name a file that cannot be read, or has a mistake.",
	}, r.count)
}

func (r *reloadedFiles) count() (count float64) {
	for _, refused := range r.refused {
		if refused() {
			count++
		}
	}
	return count
}
