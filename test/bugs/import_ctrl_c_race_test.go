package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/testkit"
)

func TestBugScriptImportCtrlCRace(t *testing.T) {
	testkit.Slow(t)
	if testkit.KnownBug(t, 14) {
		return
	}
	runScript(t, "import-ctrl-c-race.sh")
}
