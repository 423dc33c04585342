package compaction

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/terntables/tern/internal/cell"
	"github.com/terntables/tern/internal/keys"
	"github.com/terntables/tern/internal/schema"
	"github.com/terntables/tern/internal/testkit"
)

// docs/compaction.md: without time windows, the bytes of a row that was deleted by itself have left
// the disks, at the latest, "a week after the tablet's last delete". Here the tablet has one delete
// in all its life, and goes on being written.
func TestBugDeletedRowsStay(t *testing.T) {
	if testkit.KnownBug(t, 92) {
		return
	}
	for _, daysBefore := range []int{30, 120, 150, 200, 400} {
		f, random := newFleet(t, schema.Rule{}), rand.NewChaCha8([32]byte{})
		liveADay := func(extra ...cell.Cell) {
			f.now += day
			for range 100 {
				value := make([]byte, 400)
				_, _ = random.Read(value)
				row := binary.BigEndian.AppendUint64(nil, random.Uint64())
				extra = append(extra, cell.Cell{Row: row, Family: []byte("f"), Timestamp: f.now, Value: value, Kind: cell.Put})
			}
			f.flush(extra)
		}
		secret := []byte("\x80secret")
		liveADay(cell.Cell{Row: secret, Family: []byte("f"), Value: secret, Kind: cell.Put})
		for range daysBefore {
			liveADay()
		}
		liveADay(cell.Cell{Row: secret, Kind: cell.DeleteRow})
		days := 0
		for ; days < 100 && f.sectionsWith(keys.Single(secret)) > 0; days++ {
			liveADay()
		}
		if days > 7 {
			t.Errorf("in a tablet of %d days, the row left its file %d days after the only delete", daysBefore, days)
		}
	}
}
