package httpapi

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/schema"
)

// The clocks have leapt a week ahead, and expiry has not followed them.
func TestACellIsRefusedOnlyIfExpiryHasReachedIt(t *testing.T) {
	reached := time.Now().Add(-7 * 24 * time.Hour)
	table := &schema.Table{Families: schema.Families{{Name: "f", Rule: schema.Rule{MaxAge: time.Minute}}}}
	for age, refused := range map[time.Duration]bool{0: false, time.Minute: false, 2 * time.Minute: true} {
		b := batch{entries: []int{1}, lines: []int{1}, cutoff: func(limit time.Duration) int64 { return reached.Add(-limit).UnixMicro() }}
		b.cells.Add(&cell.Cell{Row: []byte("k"), Family: []byte("f"), Timestamp: reached.Add(-age).UnixMicro(), Kind: cell.Put})
		if err := b.checkAges(table); (err != nil) != refused {
			t.Errorf("a cell that is %v old got %v", age, err)
		}
	}
}
