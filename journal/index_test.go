// Package journal has no code, only tests of its form.
package journal

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"testing"
)

func TestTheIndexNamesEveryEntryAndNoOther(t *testing.T) {
	index, err := os.ReadFile("README.md")
	if err != nil {
		t.Fatal(err)
	}
	unlisted, _ := fs.Glob(os.DirFS("."), "[0-9]*.md")
	for _, line := range regexp.MustCompile(`(?m)^- \[\d+\]\((.*?)\) \S`).FindAllSubmatch(index, -1) {
		if i := slices.Index(unlisted, string(line[1])); i >= 0 {
			unlisted = slices.Delete(unlisted, i, i+1)
		} else {
			t.Errorf("README.md names %s twice, or there is no such entry", line[1])
		}
	}
	for _, entry := range unlisted {
		t.Errorf("README.md needs a line for %s", entry)
	}
}

func TestEveryDecisionHasItsFourParts(t *testing.T) {
	records := regexp.MustCompile(`the-check|bugs-found|record-of`)
	bug := regexp.MustCompile(`^\d+-b\d+-`)
	entries, _ := fs.Glob(os.DirFS("."), "[0-9]*.md")
	for _, entry := range slices.DeleteFunc(entries, records.MatchString) {
		text, err := os.ReadFile(entry)
		if err != nil {
			t.Fatal(err)
		}
		parts := []string{"Problem", "Options", "Choice", "Wrong guess"}
		if bug.MatchString(entry) {
			parts = []string{"How it showed", "Cause", "Fix", "Test", "Cost"}
		}
		for _, part := range parts {
			if !regexp.MustCompile(`(?m)^## .*` + part).Match(text) {
				t.Errorf("%s has no heading %q", entry, part)
			}
		}
	}
}
