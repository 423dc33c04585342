package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestBugScriptImportCtrlCRace(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "import-ctrl-c-race.sh")
}
