package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/testkit"
)

func TestBugScriptDisksFilledByOthers(t *testing.T) {
	testkit.Slow(t)
	if testkit.KnownBug(t, 54) {
		return
	}
	runScript(t, "disks-filled-by-others.sh")
}
