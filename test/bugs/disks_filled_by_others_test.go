package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestBugScriptDisksFilledByOthers(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "disks-filled-by-others.sh")
}
