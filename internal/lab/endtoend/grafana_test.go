package endtoend

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"kestrel/internal/lab/ports"
	"kestrel/internal/wait"
)

const prometheusVariable = "KESTREL_TEST_PROMETHEUS"

const scrapeConfig = `
global: {scrape_interval: 2s}
scrape_configs:
  - {job_name: kestrel-validator, static_configs: [{targets: [%q, %q]}]}
  - {job_name: kestrel-reader, static_configs: [{targets: [%q]}]}
  - job_name: kestrel-index
    static_configs: [{targets: [%q]}]
    scheme: https
    tls_config: {ca_file: tls.crt}
    authorization: {credentials_file: index.token}
`

type panelQuery struct{ Expr, LegendFormat string }

func TestEveryGrafanaPanelHasData(t *testing.T) {
	server := os.Getenv(prometheusVariable)
	if server == "" {
		t.Skip("'scripts/test grafana' fetches Prometheus and runs this; or set " + prometheusVariable)
	}
	var dashboard struct {
		Panels []struct {
			Title, Type string
			Targets     []panelQuery
		}
	}
	if err := json.Unmarshal([]byte(repositoryFile("deploy/grafana.json")), &dashboard); err != nil || len(dashboard.Panels) == 0 {
		t.Fatalf("no panels: %v", err)
	}
	takeTurn(t)
	prometheus := startScrapedNetwork(t, server)
	patience, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for _, panel := range dashboard.Panels {
		if panel.Type != "row" && len(panel.Targets) == 0 {
			t.Errorf("%s has no query", panel.Title)
		}
		for _, query := range panel.Targets {
			err := query.check(prometheus)
			for err != nil && wait.For(patience, 200*time.Millisecond) {
				err = query.check(prometheus)
			}
			if err != nil {
				t.Errorf("%s: %s: %v", panel.Title, query.Expr, err)
			}
		}
	}
}

// startScrapedNetwork returns the URL of a Prometheus that watches a network under load. The index has a certificate.
func startScrapedNetwork(t *testing.T, server string) string {
	claims := ports.From(0)
	t.Cleanup(claims.Release)
	dir, addresses := t.TempDir(), must(claims.Addresses(2))
	index, prometheus := addresses[0], addresses[1]
	network := startDevnet(t, "--validators", "2", "--readers", "1", "--no-index")
	certificate, key := selfSigned()
	write(t, dir, "tls.crt", certificate)
	write(t, dir, "tls.key", key)
	config := fmt.Sprintf(scrapeConfig, network.Validators[0], network.Validators[1], network.Readers[0], index)
	write(t, dir, "prometheus.yml", strings.ReplaceAll(config, "http://", ""))
	for _, c := range []*exec.Cmd{
		command(t, "index", "--listen", index, "--node", network.Readers[0], "--token-file", "index.token", "--tls-cert", "tls.crt", "--tls-key", "tls.key"),
		command(t, "load", "--validators", strings.Join(network.Validators, ","), "--readers", network.Readers[0], "--rate", "200", "--duration", "5m"),
		exec.CommandContext(t.Context(), server, "--config.file=prometheus.yml", "--storage.tsdb.path=series", "--log.level=warn", "--web.listen-address="+prometheus),
	} {
		c.Dir, c.Stderr = dir, t.Output()
		if err := c.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = c.Wait() })
	}
	return "http://" + prometheus
}

var legendLabel = regexp.MustCompile(`\{\{(\w+)\}\}`)

// check fails unless the query gives numbers that can be drawn, and its legend tells their series apart.
func (q panelQuery) check(prometheus string) error {
	response, err := http.PostForm(prometheus+"/api/v1/query", url.Values{"query": {strings.ReplaceAll(q.Expr, "$__rate_interval", "1m")}})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var answer struct {
		Error string
		Data  struct {
			Result []struct {
				Metric map[string]string
				Value  [2]any
			}
		}
	}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		return err
	}
	if len(answer.Data.Result) == 0 {
		return errors.New(cmp.Or(answer.Error, "no data"))
	}
	legends := map[string]bool{}
	for _, series := range answer.Data.Result {
		if value := must(strconv.ParseFloat(fmt.Sprint(series.Value[1]), 64)); math.IsNaN(value) || math.IsInf(value, 0) {
			return fmt.Errorf("%v is %v", series.Metric, value)
		}
		legend := q.LegendFormat
		for _, label := range legendLabel.FindAllStringSubmatch(legend, -1) {
			if series.Metric[label[1]] == "" {
				return fmt.Errorf("%v lacks the label %s", series.Metric, label[1])
			}
			legend = strings.ReplaceAll(legend, label[0], series.Metric[label[1]])
		}
		if legends[legend] {
			return fmt.Errorf("two series are called %q", legend)
		}
		legends[legend] = true
	}
	return nil
}
