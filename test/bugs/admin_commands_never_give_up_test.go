package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/testkit"
)

func TestBugScriptAdminCommandsNeverGiveUp(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "admin-commands-never-give-up.sh")
}
