package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestBugScriptMendedCopyIsStillDamaged(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "mended-copy-is-still-damaged.sh")
}
