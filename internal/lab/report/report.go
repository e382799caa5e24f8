// Package report turns the reports of runs into a web page and plots. It reads
// and writes files, and measures nothing itself.
package report

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"kestrel/internal/lab/bench"
	"kestrel/internal/textfile"
)

// A Run is a report with a name. That of a load on other hosts has only its Summary.
type Run struct {
	Name string
	bench.Report
}

// Read returns the reports in a file of what --json printed, of which there may be none.
// Several get the name with a number.
func Read(path, name string) ([]Run, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	runs, err := parse(text, name)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return runs, nil
}

// parse passes over all else that a run printed. A report may have been indented since.
func parse(text []byte, name string) (runs []Run, err error) {
	candidates := bytes.Lines(text)
	if json.Valid(text) {
		candidates = slices.Values([][]byte{text})
	}
	for candidate := range candidates {
		if !bytes.Contains(candidate, []byte(`"provisional_ms"`)) {
			continue
		}
		run := Run{Name: name}
		if err := json.Unmarshal(candidate, &run.Report); err != nil {
			return nil, err
		}
		runs = append(runs, run)
	}
	for i := 0; i < len(runs) && len(runs) > 1; i++ {
		runs[i].Name = fmt.Sprintf("%s-%d", name, i+1)
	}
	return runs, nil
}

// Length returns for how many seconds the load was offered.
func (r Run) Length() (seconds int) {
	for _, second := range r.Seconds {
		if second.Offered > 0 {
			seconds = second.At + 1
		}
	}
	return seconds
}

// Rate returns the purchases offered in a second.
func (r Run) Rate() float64 { return float64(r.Offered) / float64(max(r.Length(), 1)) }

func byRate(runs []Run) []Run {
	return slices.SortedStableFunc(slices.Values(runs), func(a, b Run) int { return cmp.Compare(a.Rate(), b.Rate()) })
}

// WriteSVGs writes each run's plot into the folder under its name, and for several runs wait-against-load.svg.
func WriteSVGs(dir string, runs []Run) error {
	plots := make(map[string]*chart)
	for _, run := range runs {
		if plots[run.Name] != nil {
			return fmt.Errorf("two runs are called %s", run.Name)
		}
		plots[run.Name] = throughRun(run)
	}
	if len(runs) > 1 {
		plots["wait-against-load"] = againstLoad(runs)
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	for name, plot := range plots {
		image, err := plot.svg()
		if err == nil {
			err = os.WriteFile(filepath.Join(dir, name+".svg"), image, 0o644)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
