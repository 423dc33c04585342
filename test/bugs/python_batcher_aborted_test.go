package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestBugScriptPythonBatcherAborted(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "python-batcher-aborted.sh")
}
