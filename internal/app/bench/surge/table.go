package surge

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/api"
	"github.com/terntables/tern/internal/app/bench/audit"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/model/keys"
)

// table has a first day of its watched devices, which scans read, and after that day the readings that are written.
// Those are numbered: the devices take turns.
type table struct {
	name    string
	shape   fleet.Tidy
	watched map[int]bool
	answers fleet.Answers
	turnOf  []int64 // By device.

	sent atomic.Int64 // How many readings have been given to requests.

	mu           sync.Mutex // Guards the fields below.
	zipf         *fleet.Zipf
	acknowledged []uint64 // A bit for each reading.
}

func newTable(name string, f fleet.Fleet, watched int) *table {
	t := &table{name: name, shape: fleet.Tidy{Fleet: f}, watched: map[int]bool{}, zipf: fleet.NewZipf(f).Top(watched)}
	for rank := range watched {
		t.watched[t.zipf.Ranked(rank).ID] = true
	}
	t.turnOf = make([]int64, f.Devices)
	for turn := range int64(f.Devices) {
		t.turnOf[t.deviceOf(turn)] = turn
	}
	return t
}

func (t *table) fill(ctx context.Context, client *tern.Client) error {
	store := api.NewNative(client.Table(t.name), t.shape.Columns())
	return parallel.Times(ctx, runtime.GOMAXPROCS(0), len(t.watched), func(ctx context.Context, rank int) error {
		batch, row := store.NewBatch(), fleet.NewRow(t.shape)
		for n := range int64(fleet.DayRows) {
			t.shape.Fill(row, t.zipf.Ranked(rank), n)
			batch.Add(row)
		}
		return batch.Send(ctx)
	})
}

// write sends the next readings.
func (t *table) write(ctx context.Context, batch load.Batch, rows int) error {
	to, devices, row := t.sent.Add(int64(rows)), int64(t.shape.Fleet.Devices), fleet.NewRow(t.shape)
	for i := to - int64(rows); i < to; i++ {
		t.shape.Fill(row, t.shape.Fleet.Device(t.deviceOf(i)), fleet.DayRows+i/devices)
		batch.Add(row)
	}
	if err := batch.Send(ctx); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.acknowledged = append(t.acknowledged, make([]uint64, max(0, int(to/64)+1-len(t.acknowledged)))...)
	for i := to - int64(rows); i < to; i++ {
		t.acknowledged[i/64] |= 1 << (i % 64)
	}
	return nil
}

// deviceOf returns the device that takes a reading. Consecutive ones are far apart, so even a small write has rows for several tablets.
func (t *table) deviceOf(reading int64) int {
	const stride = 2_654_435_761 // A prime above any number of devices, so the turns reach them all.
	devices := int64(t.shape.Fleet.Devices)
	return int(reading % devices * stride % devices)
}

// scan reads a watched device's first day.
func (t *table) scan(ctx context.Context, store load.Store) (verify func() error, err error) {
	t.mu.Lock()
	device := t.zipf.Next()
	t.mu.Unlock()
	check := t.answers.NewCheck(t.shape)
	start, end := check.Begin(device, fleet.DayRows)
	if _, err := store.Scan(ctx, start, end, check); err != nil {
		check.Release()
		return nil, err
	}
	return func() error { defer check.Release(); return check.End(fleet.DayRows) }, nil
}

// audit reads every row. All that were acknowledged must be there, and none that was not sent. No request may be under way.
func (t *table) audit(ctx context.Context, client *tern.Client) (rows, unacknowledged int64, _ error) {
	devices := t.shape.Fleet.Devices
	var all, extra atomic.Int64
	parts := min(2*runtime.GOMAXPROCS(0), devices)
	err := parallel.Times(ctx, parts, parts, func(ctx context.Context, part int) error {
		from, to := part*devices/parts, (part+1)*devices/parts
		prefix := func(device int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(device)) }
		c := t.cursor(from, to)
		for row, err := range client.Table(t.name).Scan(ctx, tern.Range(prefix(from), prefix(to))) {
			if err != nil {
				return err
			}
			if err := c.seek(row.Key); err != nil {
				return err
			}
			if c.device == to || !audit.Same(row, c.want) {
				return fmt.Errorf("%w: row %s is not as it was written, or was never sent", fleet.ErrWrong, keys.Quote(row.Key))
			}
			if all.Add(1); !c.owed {
				extra.Add(1)
			}
		}
		return c.seek(prefix(to))
	})
	return all.Load(), extra.Load(), err
}

// first returns the first reading that a device may have.
func (t *table) first(device int) int64 {
	if t.watched[device] {
		return 0
	}
	return fleet.DayRows
}

// cursor goes through the readings that some devices have sent, in the order of their keys.
type cursor struct {
	*table
	device, end int
	n           int64
	want        *fleet.Row
	owed        bool // Whether want was acknowledged.
}

// cursor stands before the readings of the devices [from, to).
func (t *table) cursor(from, to int) *cursor {
	return &cursor{table: t, device: from, end: to, n: t.first(from) - 1, want: fleet.NewRow(t.shape)}
}

// seek moves on to the first reading at or after key. It fails if it passes one that was acknowledged.
func (c *cursor) seek(key []byte) error {
	for c.next(); c.device < c.end && bytes.Compare(c.want.Key, key) < 0; c.next() {
		if c.owed {
			return fmt.Errorf("%w: the acknowledged row %s is lost", fleet.ErrWrong, keys.Quote(c.want.Key))
		}
	}
	return nil
}

func (c *cursor) next() {
	for c.n++; c.device < c.end && c.number() >= c.sent.Load(); c.n = c.first(c.device) {
		c.device++
	}
	if c.device < c.end {
		i := c.number()
		c.shape.Fill(c.want, c.shape.Fleet.Device(c.device), c.n)
		c.owed = i < 0 || i/64 < int64(len(c.acknowledged)) && c.acknowledged[i/64]&(1<<(i%64)) != 0
	}
}

// number is that of the cursor's reading. It is negative in the first day.
func (c *cursor) number() int64 {
	return (c.n-fleet.DayRows)*int64(len(c.turnOf)) + c.turnOf[c.device]
}
