package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
)

const (
	versionsTable = "versions"
	// versionsAge is longer than any trial, and shorter than a large jump of a clock.
	versionsAge = 9 * time.Minute
	// timeSlack is how far ahead of the true time a timestamp or the GC watermark may be.
	timeSlack = 10 * time.Second
)

// versions is a table that keeps every version for versionsAge, and a record of the
// writes with the server's time that it has acknowledged. One goroutine writes it.
type versions struct {
	*trial
	writes       int
	column       int                  // It changes after each failure, which may land late.
	acknowledged map[string][]version // By row, oldest first.
	ahead        []string             // The rows whose timestamps may be in the future, or beyond those that follow in other columns.
}

type version struct {
	column, value string
	answered      time.Time
}

func (tr *trial) newVersions() *versions {
	definition := tern.Schema{Name: versionsTable, Families: []tern.Family{{Name: "f", Rule: tern.Rule{MaxAge: versionsAge}}}}
	tr.must(tr.admin.CreateTable(tr.within(serviceLimit), definition, []byte("m")))
	return &versions{trial: tr, acknowledged: map[string][]version{}}
}

// write adds a version to each of some rows, in one batch.
func (v *versions) write(ctx context.Context, rows ...string) error {
	v.writes++
	next := version{column: fmt.Sprint(v.column), value: fmt.Sprint(v.writes)}
	var batch tern.Batch
	for _, row := range rows {
		batch.Put([]byte(row), "f", []byte(next.column), tern.ServerTime, []byte(next.value))
	}
	if err := v.admin.Table(versionsTable).Write(ctx, &batch); err != nil {
		v.column++
		return err
	}
	next.answered = time.Now()
	for _, row := range rows {
		v.acknowledged[row] = append(v.acknowledged[row], next)
	}
	time.Sleep(time.Millisecond) // Two writes in one millisecond are one version, on any clock.
	return nil
}

// writeFor writes both tablets for so long, and requires every write to succeed.
func (v *versions) writeFor(d time.Duration) {
	v.t.Helper()
	for began := time.Now(); time.Since(began) < d; time.Sleep(100 * time.Millisecond) {
		v.must(v.write(v.within(serviceLimit), "a", "z"))
	}
}

// awaitWrite tries until a write succeeds, so the first that a restarted cluster takes is on record.
func (v *versions) awaitWrite() {
	v.t.Helper()
	v.eventually(serviceLimit, func(ctx context.Context) error { return v.write(ctx, "a", "z") })
}

func (v *versions) keepWriting(ctx context.Context, r *rand.Rand) {
	for backoff.Sleep(ctx, between(r, 0, 400*time.Millisecond)) == nil {
		call, cancel := context.WithTimeout(ctx, 3*time.Second)
		_ = v.write(call, "a", "z")
		cancel()
	}
}

func (v *versions) verify() {
	v.t.Helper()
	v.requireVersions()
	v.requireWatermarkNotAhead()
}

// requireVersions requires each acknowledged version, in order. No timestamp may be in the future.
func (v *versions) requireVersions() {
	v.t.Helper()
	for key, wanted := range v.acknowledged {
		row, err := v.admin.Table(versionsTable).Get(v.within(serviceLimit), []byte(key))
		v.must(err)
		var last tern.Timestamp
		for i, w := range wanted {
			if i > 0 && w.column != wanted[i-1].column && slices.Contains(v.ahead, key) {
				last = 0 // After the clocks have gone back, timestamps rise only within a column.
			}
			at := slices.IndexFunc(row.Cells, func(c tern.Cell) bool { return string(c.Value) == w.value })
			if at < 0 {
				v.must(fmt.Errorf("row %s has %d of its %d acknowledged versions, and lacks number %s", key, len(row.Cells), len(wanted), w.value))
			}
			stamp := row.Cells[at].Timestamp
			if stamp <= last || stamp%1000 != 0 {
				v.must(fmt.Errorf("row %s: version %s has the timestamp %d, after %d", key, w.value, stamp, last))
			}
			if lead := stamp.Time().Sub(w.answered); lead > timeSlack && !slices.Contains(v.ahead, key) {
				v.must(fmt.Errorf("row %s: version %s has a timestamp %v in the future", key, w.value, lead))
			}
			last = stamp
		}
	}
}

func (tr *trial) requireWatermarkNotAhead() {
	tr.t.Helper()
	watermark, err := tr.registry.Watermark(tr.within(serviceLimit))
	tr.must(err)
	if lead := time.Until(time.UnixMicro(watermark.ForAges([]time.Duration{versionsAge}))); lead > timeSlack {
		tr.must(fmt.Errorf("the GC watermark is %v in the future", lead))
	}
}
