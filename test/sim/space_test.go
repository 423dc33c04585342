package sim

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/test/sim/world"
)

// These tests of compaction are here for the clock: minutes pass in a moment.

const (
	archiveRows = 2000
	// spaceLimit is how soon the space of most of a table must come back.
	spaceLimit = 150 * time.Second
)

// archive is a table whose tablets are all on one server, and so share its files.
type archive struct {
	*trial
	*tern.Table
}

func onArchive(t *testing.T, rule tern.Rule, tablets int, scenario func(archive)) {
	t.Parallel()
	s := calm()
	s.Masters, s.Servers, s.CollectEvery, s.CacheBytes = 1, 1, 0, 64<<20
	simulate(t, s, func(tr *trial) {
		var cuts [][]byte
		for i := 1; i < tablets; i++ {
			cuts = append(cuts, number(i*archiveRows/tablets))
		}
		tr.must(tr.admin.CreateTable(tr.ctx, tern.Schema{Name: "archive", Families: []tern.Family{{Name: "f", Rule: rule}}}, cuts...))
		scenario(archive{tr, tr.admin.Table("archive")})
	})
}

func number(i int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(i)) }

func stamp(t time.Time) tern.Timestamp { return tern.Timestamp(t.UnixMilli() * 1000) }

func putNoise(column int, at time.Time, bytes int) tern.Mutation {
	return tern.Put("f", number(column), stamp(at), []byte(noise(bytes)))
}

// each writes to so many rows, and flushes if asked to.
func (a archive) each(rows int, flush bool, add func(b *tern.Batch, i int)) {
	var b tern.Batch
	for i := range rows {
		add(&b, i)
	}
	if a.must(a.Write(a.ctx, &b)); flush {
		a.must(a.admin.Flush(a.ctx, "archive"))
	}
}

// onDisk returns the bytes in sorted files on one of the three storage nodes.
func (a archive) onDisk() (total int64) {
	entries, err := a.stores[0].Disk().Mount().List()
	a.must(err)
	for _, e := range entries {
		if name, ok := storefmt.ParseName(e.Name); ok && !name.Segment {
			total += e.Bytes
		}
	}
	return total
}

// requireShrinks requires that, left alone, the files soon take under half the space.
func (a archive) requireShrinks(from int64, rowsLeft int) {
	began := time.Now()
	a.eventually(spaceLimit, func(context.Context) error {
		if now := a.onDisk(); now > from/2 {
			return fmt.Errorf("%d bytes are stored, of %d", now, from)
		}
		return nil
	})
	a.t.Logf("from %d to %d bytes in %v", from, a.onDisk(), time.Since(began).Round(time.Second))
	if rows, _ := a.count(tern.All()); rows != rowsLeft {
		a.t.Errorf("%d rows are left, want %d", rows, rowsLeft)
	}
}

func (a archive) count(set tern.RowSet) (rows, files int) {
	var stats tern.ReadStats
	for _, err := range a.Scan(a.ctx, set, tern.WithStats(&stats)) {
		a.must(err)
		rows++
	}
	return rows, stats.Files
}

func TestASurveyThatHadToWaitDoesNotHoldUpCollection(t *testing.T) {
	onArchive(t, tern.Rule{}, 2, func(a archive) {
		a.each(archiveRows, true, func(b *tern.Batch, i int) { b.Add(number(i), putNoise(0, time.Now(), 1000)) })
		before := a.onDisk()
		hurry := (&stage{trial: a.trial}).always(world.Lose, step(a.masters[0].Host, "catalog.list", nil))
		time.Sleep(time.Minute)
		hurry()
		time.Sleep(10 * time.Second)
		a.must(a.admin.DropTable(a.ctx, "archive"))
		if time.Sleep(30 * time.Second); a.onDisk() > before/2 {
			t.Errorf("%d bytes are stored, of %d", a.onDisk(), before)
		}
	})
}

func TestSpaceComesBackAfterDeletes(t *testing.T) {
	for name, c := range map[string]struct{ columns, flushes int }{"narrow": {1, 1}, "wide": {40, 1}, "spread": {10, 4}} {
		t.Run(name, func(t *testing.T) {
			onArchive(t, tern.Rule{}, 2, func(a archive) {
				for flush := range c.flushes {
					a.each(archiveRows, true, func(b *tern.Batch, i int) {
						for column := range c.columns {
							b.Add(number(i), putNoise(flush*c.columns+column, time.Now(), 1000/c.columns/c.flushes))
						}
					})
				}
				before := a.onDisk()
				a.each(archiveRows*4/5, false, func(b *tern.Batch, i int) { b.Add(number(i+i/4), tern.DeleteRow()) })
				a.requireShrinks(before, archiveRows/5)
			})
		})
	}
}

func TestSpaceComesBackAfterExpiry(t *testing.T) {
	const life, soon = 30 * 24 * time.Hour, 20 * time.Second
	// Four rows in five are about to expire. These say how much longer the others have.
	for name, left := range map[string]time.Duration{"all": 0, "the rest in an hour": time.Hour, "the rest are new": life} {
		t.Run(name, func(t *testing.T) {
			onArchive(t, tern.Rule{MaxAge: life}, 2, func(a archive) {
				doomed, survivors := time.Now().Add(soon-life), 0
				a.each(archiveRows, true, func(b *tern.Batch, i int) {
					at := doomed.Add(-time.Duration(i) * time.Millisecond)
					if left > 0 && i%5 == 0 {
						at, survivors = at.Add(left), survivors+1
					}
					b.Add(number(i), putNoise(0, at, 1000))
				})
				before := a.onDisk()
				time.Sleep(soon)
				a.requireShrinks(before, survivors)
			})
		})
	}
}

func TestAFewIdleRowsDoNotPinALargeFile(t *testing.T) {
	for name, tablets := range map[string]int{"shared by tablets": 10, "of one tablet": 1} {
		t.Run(name, func(t *testing.T) {
			onArchive(t, tern.Rule{}, tablets, func(a archive) {
				a.each(archiveRows, true, func(b *tern.Batch, i int) { b.Add(number(i), putNoise(0, time.Now(), 1000)) })
				before := a.onDisk()
				a.must(a.admin.DropRows(a.ctx, "archive", tern.Range(nil, number(archiveRows*7/10))))
				a.requireShrinks(before, archiveRows*3/10)
				merged := a.merged()
				if time.Sleep(spaceLimit); a.merged() != merged {
					t.Error("the copy is copied again")
				}
			})
		})
	}
}

// merged returns the bytes that compaction has written.
func (a archive) merged() int64 {
	time.Sleep(2 * time.Second) // For the server's next report.
	status, err := a.admin.Status(a.ctx)
	a.must(err)
	return status.Servers[0].MergedBytes
}

func TestReadsPassOverFilesThatHaveNothingForThem(t *testing.T) {
	const days, devices, perDay = 8, 50, 48
	for name, key := range map[string]func(device, slot int) []byte{
		"binary": func(device, slot int) []byte { return slices.Concat(number(device), number(1.8e12+slot*1_800_000)) },
		"text": func(device, slot int) []byte {
			return fmt.Appendf(nil, "truck-%d#%d", device*device, int(1.8e9)+slot*1800)
		},
	} {
		t.Run(name, func(t *testing.T) {
			onArchive(t, tern.Rule{}, 1, func(a archive) {
				for day := range days {
					a.each(devices*perDay, true, func(b *tern.Batch, i int) {
						b.Add(key(i%devices, day*perDay+i/devices), putNoise(0, time.Now(), 20))
					})
				}
				for device := range devices {
					if rows, files := a.count(tern.Range(key(device, (days-1)*perDay), key(device, days*perDay))); rows != perDay || files != 1 {
						t.Fatalf("a scan of the last day got %d rows from %d files", rows, files)
					}
				}
			})
		})
	}
	t.Run("points", func(t *testing.T) {
		onArchive(t, tern.Rule{}, 1, func(a archive) {
			scattered := func(i int) []byte { return number(rand.New(rand.NewPCG(uint64(i), 0)).Int()) }
			for flush := range days {
				a.each(archiveRows, true, func(b *tern.Batch, i int) { b.Add(scattered(i*days+flush), putNoise(0, time.Now(), 20)) })
			}
			const reads = 500
			var present, absent tern.ReadStats
			files := func(row []byte, total *tern.ReadStats) {
				var stats tern.ReadStats
				_, err := a.Get(a.ctx, row, tern.WithStats(&stats))
				a.must(err)
				total.Files += stats.Files
			}
			for i := range reads {
				files(scattered(i), &present)
				files(scattered(-1-i), &absent)
			}
			t.Logf("%d reads of rows in %d files: %d files; of absent rows: %d", reads, days, present.Files, absent.Files)
			if present.Files < reads || present.Files > reads*6/5 || absent.Files > reads/5 {
				t.Error("filters do not keep reads out")
			}
		})
	})
}

func TestLateRowsOverwritesAndDeletesLeaveHistoryAlone(t *testing.T) {
	const rounds, history = 100, 10 * archiveRows
	onArchive(t, tern.Rule{MaxVersions: 1}, 1, func(a archive) {
		began := time.Now()
		a.each(history, true, func(b *tern.Batch, i int) { b.Add(number(2*i), putNoise(0, began, 200)) })
		size := a.onDisk()
		for round := range rounds {
			time.Sleep(10 * time.Second)
			a.each(20, true, func(b *tern.Batch, i int) {
				old := 2 * ((round*20 + i) * 7919 % history)
				if i%2 == 0 {
					b.Add(number(old+1), putNoise(0, began, 200))
					b.Add(number(old), putNoise(0, time.Now(), 200))
				} else {
					b.Add(number(old), tern.DeleteRow())
				}
			})
		}
		merged := a.merged()
		if t.Logf("%d bytes were merged beside %d of history", merged, size); merged >= size*3/4 {
			t.Error("history was rewritten")
		}
	})
}
