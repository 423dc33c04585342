package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestBugScriptAdminCommandsNeverGiveUp(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "admin-commands-never-give-up.sh")
}

func TestBugScriptMasterReturnFencesServers(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "master-return-fences-servers.sh")
}
