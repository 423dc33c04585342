package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestBugScriptUpAfterRemoveMaster(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "up-after-remove-master.sh")
}
