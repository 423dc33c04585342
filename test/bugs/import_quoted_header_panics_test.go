package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/testkit"
)

func TestBugScriptImportQuotedHeaderPanics(t *testing.T) {
	testkit.Slow(t)
	if testkit.KnownBug(t, 80) {
		return
	}
	runScript(t, "import-quoted-header-panics.sh")
}
