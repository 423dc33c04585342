package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestBugScriptAddBornExpired(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "add-born-expired.sh")
}
