package transfer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

// The path must be kept, or its line refused.
func TestBugAPathIsImportedAsAByte(t *testing.T) {
	got, bad := newRig(t).outcome(&Import{Escapes: Cautious}, "t", CSV, cellHeader+"\n"+`k,f,a,1,bin\x86`+"\n")
	if got == "k f:a@1=bin\x86" {
		testkit.KnownBug(t, 376)("the last four characters of a path became one byte: %q", got)
	} else if got != `k f:a@1=bin\x86` && !strings.Contains(bad, "--literal") {
		t.Errorf("the import stored %q, and set aside %s", got, bad)
	}
}

func TestBugASecondHeaderOverWordsBecomesARow(t *testing.T) {
	r := newRig(t)
	im, _ := r.readings("t", CSV, "{id}")
	err := r.importFile(im, "in", []byte("id,driver,depot\nvan,ann,north\nbus,bob,south\nvehicle,yard,operator\ncar,east,cy\n"))
	if cells := r.cells("t"); strings.Contains(fmt.Sprint(cells), "operator") {
		testkit.KnownBug(t, 245)("the import ended with %v, and stored %q", err, cells)
	}
}
