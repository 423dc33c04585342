package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/testkit"
)

func TestBugScriptAddBornExpired(t *testing.T) {
	testkit.Slow(t)
	if testkit.KnownBug(t, 7) {
		return
	}
	runScript(t, "add-born-expired.sh")
}
