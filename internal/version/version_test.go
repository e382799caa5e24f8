package version

import (
	"os"
	"regexp"
	"testing"
)

func TestEveryFileNamesTheSameVersion(t *testing.T) {
	for file, pattern := range map[string]string{
		"CHANGELOG.md":                `(?m)^## (\d\S+)`,
		"sdk/typescript/package.json": `"version": "(.*)"`,
	} {
		text, err := os.ReadFile("../../" + file)
		if first := regexp.MustCompile(pattern).FindStringSubmatch(string(text)); first == nil || first[1] != Number {
			t.Errorf("%s has %q, not %s (error: %v)", file, first, Number, err)
		}
	}
}
