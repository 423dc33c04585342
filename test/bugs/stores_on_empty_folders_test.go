package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/testkit"
)

func TestBugScriptStoresOnEmptyFolders(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "stores-on-empty-folders.sh")
}
