package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/testkit"
)

func TestBugScriptImportBornExpired(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "import-born-expired.sh")
}
