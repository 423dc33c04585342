package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestBugScriptTernUpCutShort(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "tern-up-cut-short.sh")
}

func TestBugScriptUpAfterRemoveMaster(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "up-after-remove-master.sh")
}
