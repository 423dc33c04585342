package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/testkit"
)

func TestBugScriptDeletedRowsStayInTheLog(t *testing.T) {
	testkit.Slow(t)
	if testkit.KnownBug(t, 92) {
		return
	}
	runScript(t, "deleted-rows-stay-in-the-log.sh")
}
