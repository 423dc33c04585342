package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestBugScriptDisksFilledByOthers(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "disks-filled-by-others.sh")
}

func TestBugScriptMendedCopyIsStillDamaged(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "mended-copy-is-still-damaged.sh")
}

func TestBugScriptReadableFileIsGivenUp(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "readable-file-is-given-up.sh")
}

func TestBugScriptStatusIsBlindToLostFiles(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "status-is-blind-to-lost-files.sh")
}

func TestBugScriptStoresOnEmptyFolders(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "stores-on-empty-folders.sh")
}
