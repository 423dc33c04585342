package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/app/local"
)

var transcript = regexp.MustCompile("(?s)```console(\n.*?)\n```")

// A page's blocks of the kind "console" are run in order on a new cluster, and must print just what they show.
func TestTheManualsTranscriptsAreTrue(t *testing.T) {
	for _, page := range []string{"queries.md", "http.md"} {
		t.Run(page, func(t *testing.T) {
			if _, err := exec.LookPath("curl"); err != nil && page == "http.md" {
				t.Skip("this machine has no curl")
			}
			r, dir := newRig(t, local.Options{Servers: 1}), t.TempDir()
			text, err := os.ReadFile(filepath.Join("../../docs/using", page))
			must(t, err)
			blocks := transcript.FindAllStringSubmatch(string(text), -1)
			if len(blocks) == 0 {
				t.Fatal("the page has no transcript")
			}
			env := []string{"TERN_CLUSTER=" + r.ManifestPath(), "API=http://" + r.node("server-1").HTTP + "/v1", "no_proxy=*"}
			for _, block := range blocks {
				for _, step := range strings.Split(strings.ReplaceAll(block[1], "\\\n", ""), "\n$ ")[1:] {
					command, want, _ := strings.Cut(step, "\n")
					got := start(t, dir, env, "/bin/sh", "-c", `tern() { "$0" "$@"; }; `+command, binary(t)).succeeds()
					equal(t, command, strings.TrimSpace(got), want)
				}
			}
		})
	}
}
