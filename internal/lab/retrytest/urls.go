package retrytest

import (
	_ "embed"
	"strconv"
	"strings"
)

//go:embed urls.txt
var urls string

// URLs returns those of urls.txt, each of which holds a secret.
func URLs() (all []string) {
	for line := range strings.Lines(urls) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		url, err := strconv.Unquote(strings.TrimSpace(line))
		if err != nil {
			panic(line)
		}
		all = append(all, url)
	}
	return all
}
