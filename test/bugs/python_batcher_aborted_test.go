package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/testkit"
)

func TestBugScriptPythonBatcherAborted(t *testing.T) {
	testkit.Slow(t)
	if testkit.KnownBug(t, 99) {
		return
	}
	runScript(t, "python-batcher-aborted.sh")
}
