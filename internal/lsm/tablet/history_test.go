package tablet

import (
	"testing"

	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
)

func TestOpeningReadsNothingAndADayScanNoOldIndex(t *testing.T) {
	const devices, day, oldDays = 8, 4320, 3
	writer := newRig(t, 1<<20)
	written := Open(writer.env, keys.Range{}, Contents{Families: schema.Families{{Name: "r"}}})
	for n := uint64(0); n <= oldDays*day; n += day {
		writer.apply(written, blocktest.Shape(blocktest.Fleet).Rows(devices, n, n+day)...)
		writer.flush(written)
	}

	worker := newRig(t, 1<<20)
	worker.files = writer.files
	wantOldReads := func(when string, want int) {
		for i, f := range worker.files[:oldDays] {
			if f.reads != want {
				t.Errorf("%s, old file %d has been read %d times, want %d", when, i, f.reads, want)
			}
		}
	}
	v := Open(worker.env, keys.Range{}, written.Contents()).View(Latest)
	defer v.Close()
	wantOldReads("after opening", 0)

	// Not from the day's very start, which is still the day before for some devices.
	const from, to = oldDays*day + 1, (oldDays + 1) * day
	for device := range uint64(devices) {
		lastDay := keys.Range{Start: blocktest.Fleet(device, from)[0].Row, End: blocktest.Fleet(device, to)[0].Row}
		if cells := worker.scan(v, keys.Set{lastDay}, false); len(cells) != to-from {
			t.Errorf("device %d has %d readings", device, len(cells))
		}
	}
	wantOldReads("after a scan of each device", 0) // Not even for its footer.
}
