package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestBugScriptStoresOnEmptyFolders(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "stores-on-empty-folders.sh")
}
