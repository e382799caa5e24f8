package report

import (
	"bytes"
	_ "embed" // for the template
	"encoding/base64"
	"html/template"
	"os"

	"kestrel/internal/lab/load"
)

//go:embed page.html
var pageText string

// WriteHTML writes one page that needs no other file: each run's figures and plot, and for several, wait against load.
func WriteHTML(path string, runs []Run) error {
	page, err := template.New("page").Funcs(template.FuncMap{
		"throughRun":  func(run Run) (template.URL, error) { return inline(throughRun(run)) },
		"againstLoad": func(runs []Run) (template.URL, error) { return inline(againstLoad(runs)) },
		"faultName":   faultName,
		"number":      number,
		"count":       func(n int) string { return number(float64(n)) },
		"seconds":     func(m load.Millis) float64 { return float64(m) / 1000 },
	}).Parse(pageText)
	if err != nil {
		return err
	}
	var text bytes.Buffer
	if err := page.Execute(&text, byRate(runs)); err != nil {
		return err
	}
	return os.WriteFile(path, text.Bytes(), 0o644)
}

// inline makes the plot an image, in which nothing that a report's file said can act as markup.
func inline(c *chart) (template.URL, error) {
	image, err := c.svg()
	return template.URL("data:image/svg+xml;base64," + base64.StdEncoding.EncodeToString(image)), err
}
