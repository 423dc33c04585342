package bridge

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"iter"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/gateway/mapping"
	"github.com/terntables/tern/internal/model/cell"
)

const (
	// flightBytes ends a flight. A row can take many times the memory of its message, at fieldBytes for each column.
	flightBytes = 2 << 20
	fieldBytes  = 48
	// decodedBytes bounds the flights that wait for a round, or are in one.
	decodedBytes = 32 << 20
	// maxFields ends the decoding of a message that no write could hold. Some fields make no cell.
	maxFields = cell.MaxMutations * 5 / 4
	// keptColumns is the number over which a flight's memory is not worth pooling.
	keptColumns = 2 * flightBytes / fieldBytes
)

// The fields of a message's envelope.
var topicField, keyField, timeField = []byte("@topic"), []byte("@key"), []byte("@time")

var (
	errExpired  = errors.New("it has already expired")
	errUnwanted = errors.New("its topic matches no --topic, so it comes from a filter that the session had before")
	// errLeft is no fault of the message's. It is neither written nor set aside.
	errLeft = errors.New("it is left to the bridge's successor")
)

// flight is some messages of one batch, with their rows.
type flight struct {
	arrival
	*rows
	bytes int // That the rows take.
}

// cut takes the first n messages out. Their rows last until the rest are recycled.
func (f *flight) cut(n int) *flight {
	r := f.rows
	head := &rows{rows: r.rows[:n], why: r.why[:n], done: r.done[:n], outcomes: r.outcomes[:n], lanes: r.lanes[:n], isPart: true}
	r.rows, r.why, r.done, r.outcomes, r.lanes = r.rows[n:], r.why[n:], r.done[n:], r.outcomes[n:], r.lanes[n:]
	return &flight{arrival: f.arrival.cut(n), rows: head}
}

// outcome is what has become of a message's row.
type outcome uint8

const (
	unwritten outcome = iota
	durable
	refused   // As invalid.
	inherited // A predecessor has written it.
)

// rows is what a flight's messages are mapped to.
type rows struct {
	// Each has a slot for each message.
	rows     []mapping.Row // With no key, if the message cannot be mapped.
	why      []error       // The message is bad.
	done     []bool        // The message may be an old one, so the MQTT session settles it and the round does not.
	outcomes []outcome
	lanes    []uint8

	isPart  bool            // Of another's slices.
	columns []mapping.Field // The rows have slices of it.
}

var (
	spareRows = sync.Pool{New: func() any { return new(rows) }}
	hashSeed  = maphash.MakeSeed()
)

func (r *rows) recycle() {
	if r.isPart || cap(r.columns) > keptColumns {
		return
	}
	clear(r.rows)
	clear(r.why)
	clear(r.columns)
	r.rows, r.why, r.lanes, r.columns = r.rows[:0], r.why[:0], r.lanes[:0], r.columns[:0]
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
	return &decoder{
		mapper: b.Mapping.NewMapper(), json: mapping.JSON{MaxFields: maxFields},
		usesTopic: uses(topicField), usesKey: uses(keyField), usesTime: uses(timeField),
	}
}

// decodeAll decodes several batches at once, and passes their flights on in order.
func (b *Bridge) decodeAll(ctx context.Context, held <-chan arrival, decoded chan<- *flight) error {
	defer close(decoded)
	batches := make(chan chan *flight, decodingBatches)
	go func() {
		defer close(batches)
		for a := range held {
			flights := make(chan *flight)
			if !send(ctx, batches, flights) {
				return
			}
			go func() {
				defer close(flights)
				b.flights(a)(func(f *flight) bool { return send(ctx, flights, f) })
			}()
		}
	}()
	room := semaphore.NewWeighted(decodedBytes)
	for flights := range batches {
		for f := range flights {
			if !f.take(ctx, room, min(f.bytes, decodedBytes)) || !send(ctx, decoded, f) {
				return ctx.Err()
			}
		}
		if ctx.Err() != nil { // The batch may lack its end, so no later one must be acknowledged.
			return ctx.Err()
		}
	}
	return nil
}

// flights decodes a batch a piece at a time. An empty one has one flight.
func (b *Bridge) flights(rest arrival) iter.Seq[*flight] {
	return func(yield func(*flight) bool) {
		for {
			f := b.decode(rest)
			if n := len(f.rows.rows); n < len(rest.Messages) {
				f.arrival = rest.cut(n)
			} else {
				yield(f)
				return
			}
			if !yield(f) {
				return
			}
		}
	}
}

// decode maps as many of a batch's first messages as fit a flight. If those are not all, the caller must cut the batch.
func (b *Bridge) decode(a arrival) *flight {
	d, r := b.takeDecoder(), spareRows.Get().(*rows)
	defer b.decoders.Put(d)
	cutoff, size := b.expiry.Before(b.family), 0
	for i := 0; i < len(a.Messages) && size < flightBytes; i++ {
		row, err := d.rowOf(&a.Messages[i], b.Topics)
		if err != nil {
			r.rows, r.why, r.lanes = append(r.rows, mapping.Row{}), append(r.why, err), append(r.lanes, 0)
			continue
		}
		r.columns = append(r.columns, row.Columns...)
		row.Columns, r.lanes = r.columns[len(r.columns)-len(row.Columns):], append(r.lanes, laneOf(row.Key))
		size += len(row.Key)
		for _, c := range row.Columns {
			size += fieldBytes + len(c.Name)
		}
		// It is written all the same, since the cutoff is some seconds old, and the limit may have been raised.
		if row.Timestamp < cutoff {
			err = fmt.Errorf("%w: its time, %s, is beyond the age limit of %s",
				errExpired, row.Timestamp.Time().UTC().Format(time.RFC3339), b.destination())
		}
		r.rows, r.why = append(r.rows, row), append(r.why, err)
	}
	r.done = append(r.done[:0], make([]bool, len(r.rows))...)
	r.outcomes = append(r.outcomes[:0], make([]outcome, len(r.rows))...)
	return &flight{arrival: a, rows: r, bytes: size}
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
	envelope, wanted := len(fields), !m.Filtered
	for _, topic := range topics {
		if named, matches := topic.appendLevels(fields, m.Topic); matches {
			fields, wanted = named, true
			break
		}
	}
	if !wanted {
		return mapping.Row{}, errUnwanted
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
		if seen == 0 && len(batch.Messages) > 0 {
			time.AfterFunc(lull, stop)
		}
		batch.Messages = batch.Messages[:min(len(batch.Messages), messages-seen)]
		seen += len(batch.Messages)
		for f := range b.flights(arrival{Batch: batch}) {
			b.preview(f, show)
			b.count(f)
		}
	}
	return nil
}

func (b *Bridge) preview(f *flight, show func(tern.Row)) {
	for i, row := range f.rows.rows {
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
}
