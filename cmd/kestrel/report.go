package main

import (
	"context"
	"errors"
	"path/filepath"
	"strings"

	"kestrel/internal/cli"
	"kestrel/internal/lab/bench"
	"kestrel/internal/lab/load"
	"kestrel/internal/lab/report"
)

type reportCommand struct {
	Files []string `arg:"" type:"existingfile" help:"What 'kestrel load --results' saved, one from each host. Or the reports of runs, as --json printed them."`

	Excuse []string       `placeholder:"r17" help:"Read nodes that faults targeted, whose silence does not count."`
	Spans  load.SpanQuery `embed:""`
	HTML   string         `type:"path" placeholder:"FILE" help:"Write the figures and plots as one web page."`
	SVG    string         `type:"path" placeholder:"DIR" help:"Write the plots into this folder: NAME.svg for each run, and wait-against-load.svg for several."`
	JSON   bool           `help:"End with the hosts' added-up report as one line of JSON."`
}

func (c *reportCommand) Run(context.Context) (err error) {
	var runs []report.Run
	var hosts []string
	for _, path := range c.Files {
		found, err := report.Read(path, stem(path))
		if err != nil {
			return err
		}
		if runs = append(runs, found...); len(found) == 0 {
			hosts = append(hosts, path)
		}
	}
	if len(hosts) > 0 {
		summary, err := c.addUp(hosts)
		if err != nil {
			return err
		}
		runs = append(runs, report.Run{Name: "load", Report: bench.Report{Summary: summary}})
	} else if c.HTML == "" && c.SVG == "" {
		return cli.UsageError(errors.New("these are finished reports: ask for --html or --svg"))
	}
	if c.HTML != "" {
		err = report.WriteHTML(c.HTML, runs)
	}
	if c.SVG != "" {
		err = errors.Join(err, report.WriteSVGs(c.SVG, runs))
	}
	return err
}

// addUp prints and returns what the hosts of one load measured together.
func (c *reportCommand) addUp(paths []string) (load.Summary, error) {
	all := load.NewResults()
	for _, path := range paths {
		var results load.Results
		if err := readJSON(path, &results); err != nil {
			return load.Summary{}, err
		}
		all.Merge(&results)
	}
	summary := all.Summary(c.Excuse)
	summary.Spans, summary.Events = all.Spans(c.Spans, c.Excuse), all.Events(c.Spans, c.Excuse)
	return summary, printReport(summary, c.JSON)
}

// stem names a run after its file.
func stem(path string) string { return strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)) }
