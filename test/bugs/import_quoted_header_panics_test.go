package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestBugScriptImportQuotedHeaderPanics(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "import-quoted-header-panics.sh")
}
