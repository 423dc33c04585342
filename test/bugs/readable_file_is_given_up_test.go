package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/testkit"
)

func TestBugScriptReadableFileIsGivenUp(t *testing.T) {
	testkit.Slow(t)
	if testkit.KnownBug(t, 47) {
		return
	}
	runScript(t, "readable-file-is-given-up.sh")
}
