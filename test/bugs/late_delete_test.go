package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestBugScriptLateDelete(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "late-delete.sh")
}
