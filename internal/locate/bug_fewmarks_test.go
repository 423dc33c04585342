package locate

import (
	"slices"
	"testing"

	"github.com/terntables/tern/internal/ids"
	"github.com/terntables/tern/internal/testkit"
	"github.com/terntables/tern/internal/wire"
)

// A client reads a new row, and at once reads from many idle servers. A copy that lacks only that row then passes for the original.
func TestBugReadsOfIdleServersCrowdOutWhatAClientHasSeen(t *testing.T) {
	if testkit.KnownBug(t, 33) {
		return
	}
	d := NewDirectory(nil, nil)
	fresh := wire.LogMark{Writer: 1, Position: 2}
	d.Read(fresh)
	for idle := range ids.Incarnation(100) {
		d.Read(wire.LogMark{Writer: 2 + idle, Position: 1})
	}
	if !slices.Contains(d.reads, fresh) {
		t.Errorf("it would ask a copy only for %v", d.reads)
	}
}
