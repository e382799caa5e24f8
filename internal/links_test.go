package internal_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var (
	markdownLink    = regexp.MustCompile(`\]\(([^()\s:]+)\)`)
	markdownCode    = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	markdownHeading = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnchors    = regexp.MustCompile(`[^\pL\pN_ -]`)
	// pageOfTheManual is how code, messages and alert rules name a page.
	pageOfTheManual = regexp.MustCompile(`\bdocs/[\w-]+\.md(#[\w-]+)?`)
	// sectionOfTheManual is how messages name a heading.
	sectionOfTheManual = regexp.MustCompile(`'([A-Z][^'\n]+)' in (docs/[\w-]+\.md)`)
)

func TestLinksLeadToPagesAndHeadingsThatExist(t *testing.T) {
	const root = ".."
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		} else if entry.IsDir() && slices.Contains([]string{".git", "bin", "dist", "node_modules", "results", "testdata"}, entry.Name()) {
			return filepath.SkipDir
		} else if !slices.Contains([]string{".md", ".go", ".ts", ".toml", ".yml", ".service"}, filepath.Ext(path)) {
			return nil
		}
		text, err := os.ReadFile(path)
		if filepath.Ext(path) != ".md" {
			for _, page := range pageOfTheManual.FindAllString(string(text), -1) {
				checkLink(t, path, root, page)
			}
			for _, section := range sectionOfTheManual.FindAllStringSubmatch(string(text), -1) {
				checkLink(t, path, root, section[2]+"#"+anchorsOf("# " + section[1])[0])
			}
			return err
		}
		for _, link := range markdownLink.FindAllStringSubmatch(markdownCode.ReplaceAllString(string(text), "code"), -1) {
			checkLink(t, path, filepath.Dir(path), link[1])
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func checkLink(t *testing.T, from, base, link string) {
	name, anchor, _ := strings.Cut(link, "#")
	target := filepath.Join(base, name)
	if name == "" {
		target = from
	}
	if _, err := os.Stat(target); err != nil {
		t.Errorf("%s: there is no %s", from, name)
	} else if text, _ := os.ReadFile(target); anchor != "" && !slices.Contains(anchorsOf(string(text)), anchor) {
		t.Errorf("%s: there is no heading for %s", from, link)
	}
}

// anchorsOf names a page's headings as GitHub does.
func anchorsOf(page string) (anchors []string) {
	seen := map[string]int{}
	for _, heading := range markdownHeading.FindAllStringSubmatch(page, -1) {
		name := strings.ReplaceAll(notInAnchors.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-")
		if seen[name]++; seen[name] > 1 {
			name += "-" + strconv.Itoa(seen[name]-1)
		}
		anchors = append(anchors, name)
	}
	return anchors
}
