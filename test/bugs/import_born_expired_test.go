package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestBugScriptImportBornExpired(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "import-born-expired.sh")
}
