package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestBugScriptStatusIsBlindToLostFiles(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "status-is-blind-to-lost-files.sh")
}
