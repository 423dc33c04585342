package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestBugScriptDeletedRowsStayInTheLog(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "deleted-rows-stay-in-the-log.sh")
}
