package locate

import (
	"slices"
	"testing"

	"github.com/terntables/tern/internal/ids"
	"github.com/terntables/tern/internal/wire"
)

// A client reads a new row, and at once reads from many idle servers. A copy that lacks only that row must not pass for the original.
func TestBugReadsOfIdleServersCrowdOutWhatAClientHasSeen(t *testing.T) {
	d := NewDirectory(nil, nil)
	fresh := wire.LogMark{Writer: 1, Position: 2}
	d.Read(fresh)
	for idle := range ids.Incarnation(1000) {
		d.Read(wire.LogMark{Writer: 2 + idle, Position: 1})
	}
	if !slices.Contains(d.marks.list(), fresh) {
		t.Errorf("it would ask a copy only for %v", d.marks.list())
	}
}

func TestAClientForgetsOnlyTheServersThatItHasNotHeardForLongest(t *testing.T) {
	var marks logMarks
	marks.add(wire.LogMark{Writer: 1, Position: 9})
	for restart := range ids.Incarnation(wire.MaxLogMarks + 10) {
		marks.add(wire.LogMark{Writer: 2 + restart, Position: 1})
		marks.add(wire.LogMark{Writer: 1, Position: 8}) // Answers can overtake one another.
	}
	list := marks.list()
	if len(list) != wire.MaxLogMarks || list[0] != (wire.LogMark{Writer: 1, Position: 9}) || list[1].Writer != 13 {
		t.Errorf("it has %d marks, which begin with %v", len(list), list[:2])
	}
}
