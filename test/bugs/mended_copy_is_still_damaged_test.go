package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/testkit"
)

func TestBugScriptMendedCopyIsStillDamaged(t *testing.T) {
	testkit.Slow(t)
	if testkit.KnownBug(t, 29) {
		return
	}
	runScript(t, "mended-copy-is-still-damaged.sh")
}
