package report

import (
	"encoding/json"
	"encoding/xml"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"kestrel/internal/lab/bench"
	"kestrel/internal/lab/check"
	"kestrel/internal/lab/load"
	"kestrel/internal/lab/scenario"
)

// printed returns the --json line of a run of three seconds, with a fault in whose second the p99 is infinite.
func printed(t testing.TB, rate int) string {
	report := bench.Report{
		Check:   &check.Report{},
		Setting: bench.Setting{Command: "kestrel bench <script>", Machine: "an abacus", Validators: 5, Readers: 2},
		Faults: []bench.FaultReport{
			{Fault: scenario.Fault{Do: scenario.Kill, Target: "proposer", For: new(scenario.Duration(time.Second))}, Began: 1200, Recovery: new(load.Forever)},
			{Fault: scenario.Fault{Do: scenario.Pause, Target: "validators:3"}, Began: 2500},
		},
	}
	report.Offered, report.Provisional, report.Final = 3*rate, load.Percentiles{P50: 80, P99: 217}, load.Percentiles{P99: load.Forever}
	for at, wait := range []load.Millis{120, load.Forever, 130} {
		report.Seconds = append(report.Seconds, load.SecondSummary{At: at, Offered: rate, Provisional: wait})
	}
	report.Seconds = append(report.Seconds, load.SecondSummary{At: 3, Finalized: rate})
	line, err := json.Marshal(report)
	if err != nil {
		t.Fatal(err)
	}
	return string(line) + "\n"
}

func twoRuns(t *testing.T) []Run {
	runs, err := parse([]byte("seed 7; starting\n"+printed(t, 5000)+printed(t, 1000)), "sweep")
	if err != nil || len(runs) != 2 || runs[0].Rate() != 5000 {
		t.Fatalf("read %+v, %v", runs, err)
	}
	return runs
}

func mustHold(t *testing.T, path string, wanted ...string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range wanted {
		if !strings.Contains(string(text), want) {
			t.Errorf("%s lacks %q", filepath.Base(path), want)
		}
	}
	return string(text)
}

func TestThePageHasTheFiguresAndNeedsNothingElse(t *testing.T) {
	path := filepath.Join(t.TempDir(), "report.html")
	if err := WriteHTML(path, twoRuns(t)); err != nil {
		t.Fatal(err)
	}
	page := mustHold(t, path, "217 ms", "<dd>never", "an abacus", "kestrel bench &lt;script&gt;", "kill proposer", "15,000 in 3 s")
	if plots := strings.Count(page, `src="data:image/svg`); plots != 3 {
		t.Errorf("two runs have %d plots", plots)
	}
	if outside := regexp.MustCompile(`(src|href)="[^d#].*`).FindString(page); outside != "" {
		t.Errorf("the page refers to %s", outside)
	}
}

func TestPlotsMarkFaultsAndInfiniteWaits(t *testing.T) {
	dir := t.TempDir()
	if err := WriteSVGs(dir, twoRuns(t)); err != nil {
		t.Fatal(err)
	}
	for name, wanted := range map[string][]string{
		"sweep-1.svg":           {"5,000 payments a second", "kill proposer", "pause validators:3", ">never<"},
		"wait-against-load.svg": {"5 validators", ">5,000<", ">never<"},
	} {
		image := mustHold(t, filepath.Join(dir, name), wanted...)
		if err := xml.Unmarshal([]byte(image), new(any)); err != nil || strings.Contains(image, "Inf") || strings.Contains(image, "NaN") {
			t.Errorf("%s is broken: %v", name, err)
		}
	}
}

func TestAHostsResultsAreNoReport(t *testing.T) {
	results := load.NewResults()
	results.Seconds = make([]load.Second, 1)
	text, err := json.Marshal(results)
	if err != nil {
		t.Fatal(err)
	}
	if runs, err := parse(text, "host"); err != nil || len(runs) > 0 {
		t.Errorf("read %v, %v", runs, err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(printed(f, 1000)))
	f.Fuzz(func(_ *testing.T, text []byte) {
		runs, _ := parse(text, "run")
		for _, run := range runs {
			throughRun(run)
		}
	})
}
