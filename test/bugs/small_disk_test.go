package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestBugScriptUpTakesMoreLogThanItCanRecover(t *testing.T) {
	testkit.Slow(t)
	judgeScript(t, "up-on-a-small-disk.sh", testkit.KnownBug(t, 293))
}
