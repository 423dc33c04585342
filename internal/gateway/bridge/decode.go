package bridge

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/gateway/mapping"
)

// keptColumns is the number over which a batch's memory is not worth pooling.
const keptColumns = 64 * BatchMessages

// The fields of a message's envelope.
var topicField, keyField, timeField = []byte("@topic"), []byte("@key"), []byte("@time")

var errExpired = errors.New("it has already expired")

// flight is a batch on its way to the table.
type flight struct {
	Batch
	received time.Time
	bytes    int64 // That it takes of heldBytes.

	*rows
	decoded   chan struct{} // Closed once rows is set.
	lanesLeft atomic.Int32
	written   chan struct{} // Closed by the last lane.
}

// rows is what a batch's messages are mapped to.
type rows struct {
	// Both have a slot for each message. Once they are decoded, only a row's lane touches its slots.
	rows []mapping.Row
	why  []error // The message is bad.

	byLane  [lanes][]int32
	newest  tern.Timestamp
	columns []mapping.Field // The rows have slices of it.
}

var (
	spareRows = sync.Pool{New: func() any { return new(rows) }}
	laneSeed  = maphash.MakeSeed()
)

func newFlight(batch Batch) *flight {
	f := &flight{Batch: batch, received: time.Now(), decoded: make(chan struct{}), written: make(chan struct{})}
	f.lanesLeft.Store(lanes)
	for i := range batch.Messages {
		m := &batch.Messages[i]
		f.bytes += int64(len(m.Topic) + len(m.Key) + len(m.Value) + messageOverheadBytes)
	}
	f.bytes = min(f.bytes, heldBytes)
	return f
}

func (r *rows) recycle() {
	if cap(r.columns) > keptColumns {
		return
	}
	clear(r.rows)
	clear(r.why)
	clear(r.columns)
	r.rows, r.why, r.columns, r.newest = r.rows[:0], r.why[:0], r.columns[:0], 0
	for i := range r.byLane {
		r.byLane[i] = r.byLane[i][:0]
	}
	spareRows.Put(r)
}

// decoder maps one message after another.
type decoder struct {
	mapper *mapping.Mapper
	json   mapping.JSON
	fields []mapping.Field
	// Which fields of the envelope the mapping uses.
	usesTopic, usesKey, usesTime bool
}

func (b *Bridge) takeDecoder() *decoder {
	if d, ok := b.decoders.Get().(*decoder); ok {
		return d
	}
	uses := func(name []byte) bool { return slices.Contains(b.Mapping.Required(), string(name)) }
	return &decoder{mapper: b.Mapping.NewMapper(), usesTopic: uses(topicField), usesKey: uses(keyField), usesTime: uses(timeField)}
}

func (b *Bridge) decode(f *flight) {
	d, r := b.takeDecoder(), spareRows.Get().(*rows)
	cutoff := b.expiry.Before(b.family)
	for i := range f.Messages {
		row, err := d.rowOf(&f.Messages[i], b.Topics)
		if err == nil {
			r.columns = append(r.columns, row.Columns...)
			row.Columns, r.newest = r.columns[len(r.columns)-len(row.Columns):], max(r.newest, row.Timestamp)
			lane := &r.byLane[maphash.Bytes(laneSeed, row.Key)%lanes]
			*lane = append(*lane, int32(i))
		}
		// It is written all the same, since the cutoff is some seconds old, and the limit may have been raised.
		if err == nil && row.Timestamp < cutoff {
			err = fmt.Errorf("%w: its time, %s, is beyond the age limit of family %s",
				errExpired, row.Timestamp.Time().UTC().Format(time.RFC3339), b.family)
		}
		r.rows, r.why = append(r.rows, row), append(r.why, err)
	}
	b.decoders.Put(d)
	f.rows = r
	close(f.decoded)
}

func (d *decoder) rowOf(m *Message, topics []Topic) (_ mapping.Row, err error) {
	fields := d.fields[:0]
	if d.usesTopic {
		fields = append(fields, mapping.Field{Name: topicField, Value: []byte(m.Topic)})
	}
	if d.usesKey {
		fields = append(fields, mapping.Field{Name: keyField, Value: m.Key})
	}
	if d.usesTime {
		fields = append(fields, mapping.Field{Name: timeField, Value: formatTime(m.Time)})
	}
	envelope := len(fields)
	for _, topic := range topics {
		if named, matches := topic.appendLevels(fields, m.Topic); matches {
			fields = named
			break
		}
	}
	if d.fields, err = d.json.AppendFields(fields, m.Value); err != nil {
		return mapping.Row{}, err
	}
	return d.mapper.Map(d.fields, envelope)
}

// formatTime returns nil for no time.
func formatTime(t time.Time) []byte {
	if t.IsZero() {
		return nil
	}
	return t.UTC().AppendFormat(nil, time.RFC3339Nano)
}

// Preview shows the rows of the first so many messages, or why they would be set aside. It writes and acknowledges nothing.
// Once it has had a message, it waits only briefly for more.
func (b *Bridge) Preview(ctx context.Context, from Source, messages int, show func(tern.Row)) error {
	const lull = time.Second
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	for seen := 0; seen < messages; {
		batch, err := from.Receive(ctx)
		if err == io.EOF || seen > 0 && ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		f := newFlight(Batch{Messages: batch.Messages[:min(len(batch.Messages), messages-seen)]})
		b.decode(f)
		for i, row := range f.rows.rows {
			if seen++; seen == 1 {
				time.AfterFunc(lull, stop)
			}
			if f.why[i] != nil {
				b.Log.Warn("a message would be set aside", "from", f.Messages[i].where(), "why", f.why[i])
				continue
			}
			shown := tern.Row{Key: row.Key}
			for _, c := range row.Columns {
				shown.Cells = append(shown.Cells, tern.Cell{Family: b.family, Qualifier: c.Name, Timestamp: row.Timestamp, Value: c.Value})
			}
			show(shown)
		}
		b.count(f)
	}
	return nil
}
