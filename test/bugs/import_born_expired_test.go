package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/testkit"
)

func TestBugScriptImportBornExpired(t *testing.T) {
	testkit.Slow(t)
	if testkit.KnownBug(t, 6) {
		return
	}
	runScript(t, "import-born-expired.sh")
}
