package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/testkit"
)

func TestBugScriptLateDelete(t *testing.T) {
	testkit.Slow(t)
	if testkit.KnownBug(t, 2) {
		return
	}
	runScript(t, "late-delete.sh")
}
