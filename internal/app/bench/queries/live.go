package queries

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
)

// live is the main job's table, which is written while it is asked. An answer must have every
// reading that was acknowledged before the question, and none that was not sent before the answer.
type live struct {
	prefixes  int
	countRows int64

	table   *tern.Table
	shape   fleet.Tidy
	writers *load.Writers

	counted int64 // By the last count.
}

func prefixOf(device int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(device)) }

// askLatest asks for devices from all over the table, and others each time.
func (l *live) askLatest(ctx context.Context, random *rand.Rand) (time.Duration, error) {
	f := l.shape.Fleet
	devices := random.Perm(f.Devices)[:min(l.prefixes, f.Devices)]
	prefixes, least := make([][]byte, len(devices)), make([]int64, len(devices))
	for i, id := range devices {
		prefixes[i] = prefixOf(id)
		least[i], _ = l.writers.Readings(f.Device(id))
	}
	began := time.Now()
	rows, err := l.table.Latest(ctx, prefixes)
	took := time.Since(began)
	if err != nil {
		return 0, fmt.Errorf("asking for the latest readings: %w", err)
	}
	want := fleet.NewRow(l.shape)
	for i, id := range devices {
		d, row := f.Device(id), rows[i]
		_, most := l.writers.Readings(d)
		right := false
		for n := least[i] - 1; n < most && !right; n++ {
			l.shape.Fill(want, d, n)
			right = bytes.Equal(row.Key, want.Key) && len(row.Cells) == 1 &&
				int64(row.Cells[0].Timestamp) == want.Micros && bytes.Equal(row.Cells[0].Value, want.Values[0])
		}
		if !right {
			return 0, fmt.Errorf("%w: the latest row of device %d, %x, is none of its readings %d to %d", fleet.ErrWrong, id, row.Key, least[i]-1, most-1)
		}
	}
	return took, nil
}

// askCount counts the rows of as many of the first devices as have countRows.
func (l *live) askCount(ctx context.Context, _ *rand.Rand) (time.Duration, error) {
	var least, most int64
	f, devices := l.shape.Fleet, 0
	for ; devices < f.Devices && least < l.countRows; devices++ {
		acknowledged, _ := l.writers.Readings(f.Device(devices))
		least += acknowledged
	}
	began := time.Now()
	rows, err := l.table.Count(ctx, tern.Range(nil, prefixOf(devices)))
	took := time.Since(began)
	if err != nil {
		return 0, fmt.Errorf("counting: %w", err)
	}
	for id := range devices {
		_, begun := l.writers.Readings(f.Device(id))
		most += begun
	}
	if l.counted = rows; rows < least || rows > most {
		return 0, fmt.Errorf("%w: the count is %d, and should be from %d to %d", fleet.ErrWrong, rows, least, most)
	}
	return took, nil
}

// checkAtRest is for when the writers have stopped, and a count has only one right answer.
func (l *live) checkAtRest(ctx context.Context) error {
	rows, err := l.table.Count(ctx, tern.All())
	if want := l.writers.Acknowledged().Readings; err == nil && rows != want {
		err = fmt.Errorf("%w: the count is %d, and %d readings were written", fleet.ErrWrong, rows, want)
	}
	return err
}
