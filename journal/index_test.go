// Package journal has no code, only tests of its form.
package journal

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
)

// entries returns the paths of a folder's entries.
func entries(t *testing.T, folder string) []string {
	paths, err := filepath.Glob(filepath.Join(folder, "[0-9]*.md"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("%s has no entries: %v", folder, err)
	}
	return paths
}

func TestTheIndexNamesEveryEntryAndNoOther(t *testing.T) {
	for _, folder := range []string{".", "bugs"} {
		name := filepath.Join(folder, "README.md")
		index, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		unlisted := entries(t, folder)
		for _, line := range regexp.MustCompile(`(?m)^- \[\d+\]\((.*?)\) \S`).FindAllSubmatch(index, -1) {
			if i := slices.Index(unlisted, filepath.Join(folder, string(line[1]))); i >= 0 {
				unlisted = slices.Delete(unlisted, i, i+1)
			} else {
				t.Errorf("%s names %s twice, or there is no such entry", name, line[1])
			}
		}
		for _, entry := range unlisted {
			t.Errorf("%s needs a line for %s", name, entry)
		}
	}
}

func TestEveryDecisionHasItsFourParts(t *testing.T) {
	records := regexp.MustCompile(`the-check|bugs-found|record-of`)
	for folder, parts := range map[string][]string{
		".":    {"Problem", "Options", "Choice", "Wrong guess"},
		"bugs": {"How it showed", "Cause", "Fix", "Test", "Cost"},
	} {
		for _, entry := range slices.DeleteFunc(entries(t, folder), records.MatchString) {
			text, err := os.ReadFile(entry)
			if err != nil {
				t.Fatal(err)
			}
			for _, part := range parts {
				if !regexp.MustCompile(`(?m)^## .*` + part).Match(text) {
					t.Errorf("%s has no heading %q", entry, part)
				}
			}
		}
	}
}
