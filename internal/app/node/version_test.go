package node

import (
	"os"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestTheChartAndTheChangelogHaveTheProgramsVersion(t *testing.T) {
	for path, want := range map[string]string{
		"deploy/helm/Chart.yaml":       "\nversion: " + Version + "\nappVersion: " + Version + "\n",
		"CHANGELOG.md":                 "\n## " + Version + "\n",
		"docs/operating/installing.md": "tern_" + Version + "_ARCH.deb",
	} {
		if text, err := os.ReadFile("../../../" + path); err != nil || !strings.Contains(string(text), want) {
			t.Errorf("%s lacks %q: %v", path, want, err)
		}
	}
}

func TestTheCommitIsTakenFromTheModulesVersion(t *testing.T) {
	for version, want := range map[string]string{
		"v0.0.0-20270108224124-77a1d5ab0123":         "77a1d5ab0123",
		"v0.1.1-0.20270108224124-77a1d5ab0123+dirty": "77a1d5ab0123+dirty",
		"v0.1.0":  "v0.1.0",
		"(devel)": "unknown",
	} {
		testkit.Equal(t, version, commitOf(version), want)
	}
}
