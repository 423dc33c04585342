package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestBugScriptUpTakesMoreLogThanItCanRecover(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "up-on-a-small-disk.sh")
}
