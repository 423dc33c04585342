package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestBugScriptReadableFileIsGivenUp(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "readable-file-is-given-up.sh")
}
