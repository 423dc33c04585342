package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestBugScriptMasterReturnFencesServers(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "master-return-fences-servers.sh")
}
