package sim

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/ids"
)

// holds reports whether any file of any storage node has these bytes.
func (a archive) holds(value []byte) (found bool) {
	for _, store := range a.stores {
		store.Disk().Damage(func(_ string, data []byte) []byte {
			found = found || bytes.Contains(data, value)
			return data
		})
	}
	return found
}

// The drop takes one row in a hundred, which is far too little to make the file worth vacating for its space.
func TestDroppedRowsLeaveTheDisksInFourWeeks(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ tablets, splitAt, from int }{
		"one tablet":                {1, 0, 700},
		"a file shared by tablets":  {10, 0, 700},
		"the edge of a slice":       {10, 0, 600},
		"a slice shared by a split": {1, 750, 700},
		"a whole tablet":            {1, 20, 0},
	} {
		t.Run(name, func(t *testing.T) {
			onArchive(t, tern.Rule{}, c.tablets, func(a archive) {
				const dropped = archiveRows / 100
				values := make([][]byte, archiveRows)
				a.each(archiveRows, true, func(b *tern.Batch, i int) {
					values[i] = []byte(noise(200)) // Random bytes are stored uncompressed.
					b.Put(number(i), "f", nil, stamp(time.Now()), values[i])
				})
				if c.splitAt > 0 {
					a.must(a.admin.Split(a.ctx, "archive", number(c.splitAt)))
				}
				a.must(a.admin.DropRows(a.ctx, "archive", tern.Range(number(c.from), number(c.from+dropped))))
				anyStored := func() bool {
					return a.holds(values[c.from][:32]) || a.holds(values[c.from+dropped/2][:32])
				}
				passTime := func(d time.Duration) {
					restore := a.blackout(nil)
					time.Sleep(d)
					restore()
					a.awaitServers()
				}

				passTime(day)
				time.Sleep(spaceLimit)
				if !anyStored() {
					t.Fatal("the rows were rewritten at once, or this test cannot find them")
				}
				passTime(27 * day)
				a.eventually(2*spaceLimit, func(context.Context) error {
					if anyStored() {
						return errors.New("the dropped rows are still stored")
					}
					return nil
				})
				if rows, _ := a.count(tern.All()); rows != archiveRows-dropped {
					t.Errorf("%d rows are left", rows)
				}

				files := func() (all []ids.File) {
					for _, row := range (&stage{trial: a.trial}).rows("archive") {
						all = slices.AppendSeq(all, row.Contents.Files())
					}
					return all
				}
				before := files()
				passTime(29 * day)
				time.Sleep(spaceLimit)
				if after := files(); !slices.Equal(after, before) {
					t.Errorf("the files %v were copied again, to %v", before, after)
				}
			})
		})
	}
}
