package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestBugScriptNamedKeysDropOtherRows(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "named-keys-drop-other-rows.sh")
}
