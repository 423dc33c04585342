package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/testkit"
)

func TestBugScriptTernUpCutShort(t *testing.T) {
	testkit.Slow(t)
	if testkit.KnownBug(t, 71) {
		return
	}
	runScript(t, "tern-up-cut-short.sh")
}
