package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestBugScriptAddBornExpired(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "add-born-expired.sh")
}

func TestBugScriptLateDelete(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "late-delete.sh")
}

func TestBugScriptNamedKeysDropOtherRows(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "named-keys-drop-other-rows.sh")
}

func TestBugScriptPythonBatcherAborted(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "python-batcher-aborted.sh")
}

func TestBugScriptDeletedRowsStayInTheLog(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "deleted-rows-stay-in-the-log.sh")
}
