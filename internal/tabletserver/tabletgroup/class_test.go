package tabletgroup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/workclass"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/keys"
)

// saturated is a machine with no idle core.
type saturated struct{}

func (saturated) Cores() float64 { return 4 }
func (saturated) Idle() float64  { return 0 }
func (saturated) Poll()          {}
func (saturated) Yield()         {}
func (saturated) Working(bool)   {}
func (saturated) SetServers(int) {}

// endlessCursor takes a microsecond for each cell.
type endlessCursor struct{ block.Cursor }

func (endlessCursor) Next() (block.Span, error) {
	time.Sleep(time.Millisecond)
	return block.Span{To: 1000}, nil
}

func TestALongScanDemotesItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := workclass.NewScheduler(saturated{})
		ticket, _ := admit.NewGate(4, scheduler).Enter(t.Context(), admit.Flow{})
		cursor := &classedCursor{Cursor: endlessCursor{}, ctx: t.Context(), ticket: ticket, scanned: new(scanned), bulkAfter: longReadCells}
		read := func() time.Duration {
			began := time.Now()
			for range longReadCells / 1000 {
				scheduler.NoteInteractive()
				_, _ = cursor.Next()
			}
			return time.Since(began)
		}
		if first, second := read(), read(); first != longReadCells*time.Microsecond || second < 3*first {
			t.Errorf("the first cells took %v, and as many again %v", first, second)
		}
	})
}

func TestWhichScansLookLongFromTheStart(t *testing.T) {
	tablet := keys.Range{Start: []byte("c"), End: []byte("f")}
	for _, c := range []struct {
		start, end    string
		reverse, want bool
	}{
		{"d", "e", false, false}, {"d", "g", false, false}, {"c", "g", false, true}, {"d", "", false, true},
		{"d", "", true, false}, {"", "e", true, true},
	} {
		if got := isSweep(keys.Set{{Start: []byte(c.start), End: []byte(c.end)}}, tablet, c.reverse); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
