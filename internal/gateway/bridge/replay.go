package bridge

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"math"
	"slices"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/gateway/mapping"
)

const (
	// maxIndexed is about how many letters a replay puts in order at once. It scans them all again for the next so many.
	maxIndexed = 1 << 20
	// maxReadingBytes bounds the letters for one reading that are replayed together. Later ones find the cells taken, and stay.
	maxReadingBytes = 8 * BatchBytes
)

// conflict is why a letter is not written, though the mapping takes it. Like a server's refusal of a row, it is tern.ErrInvalid.
type conflict string

func (c conflict) Error() string { return string(c) }
func (conflict) Unwrap() error   { return tern.ErrInvalid }

const (
	errTaken     conflict = "the table has another value at its key and time, which may be newer: delete this letter, or replay with --overwrite"
	errUnordered conflict = "another letter has other values for its key and time, and their order is not known: delete the wrong one"
)

// indexed is a letter's place in a replay.
type indexed struct {
	reading uint64 // The hash of its row's key and time. If it has no row, that of its own key.
	arrived tern.Timestamp
	key     []byte
	bytes   int
}

// follows reports whether a letter is surely later than one that a replay takes before it. Those of one
// partition have keys in the order of their offsets, unless the topic has been made again.
func (m *Message) follows(earlier *Message) bool {
	if m.Time.IsZero() {
		return m.setAside > earlier.setAside && (!m.repeat || earlier.repeat) // A repeat is older than its letter.
	}
	partition := m.letter[:bytes.LastIndexByte(m.letter, '/')+1]
	return !bytes.HasPrefix(earlier.letter, partition) || bytes.Compare(m.letter, earlier.letter) > 0
}

func (a indexed) compare(b indexed) int {
	return cmp.Or(cmp.Compare(a.reading, b.reading), cmp.Compare(a.arrived, b.arrived), bytes.Compare(a.key, b.key))
}

// Replay writes the dead letters that the mapping now takes, and deletes those. The others stay, with their new reasons.
// Unless it may overwrite, so do those for whose cells the table has other values: nothing says which came later.
func (b *Bridge) Replay(ctx context.Context, overwrite bool) error {
	for first := uint64(0); ; {
		index, last, err := b.indexLetters(ctx, first)
		for err == nil && len(index) > 0 {
			n, size := 1, index[0].bytes
			for ; n < len(index) && (size < BatchBytes || size < maxReadingBytes && index[n].reading == index[n-1].reading); n++ {
				size += index[n].bytes
			}
			index, err = index[n:], b.replay(ctx, index[:n], overwrite)
		}
		if first = last + 1; err != nil || last == math.MaxUint64 {
			return err
		}
	}
}

// indexLetters returns, in order, all the letters whose readings hash to between first and last.
func (b *Bridge) indexLetters(ctx context.Context, first uint64) (index []indexed, last uint64, _ error) {
	d, last, limit := b.takeDecoder(), uint64(math.MaxUint64), 2*maxIndexed
	for letter, err := range b.Client.Table(b.DeadLetters).Scan(ctx, tern.All(), tern.Where(tern.InFamily(letterFamily))) {
		if err != nil {
			return nil, 0, err
		}
		m := messageOf(letter)
		i := indexed{reading: maphash.Bytes(hashSeed, m.letter), arrived: m.setAside, key: bytes.Clone(m.letter), bytes: len(m.Value) + messageOverheadBytes}
		if row, err := d.rowOf(&m, b.Topics); err == nil {
			i.reading = maphash.Comparable(hashSeed, readingOf(&row))
		}
		if i.reading < first || i.reading > last {
			continue
		}
		if index = append(index, i); len(index) >= limit {
			slices.SortFunc(index, indexed.compare)
			last = index[maxIndexed].reading
			index = slices.DeleteFunc(index, func(i indexed) bool { return i.reading > last })
			limit = len(index) + maxIndexed
		}
	}
	slices.SortFunc(index, indexed.compare)
	return index, last, nil
}

// reading is what a correction has in common with the message that it corrects.
type reading struct {
	key  string
	time tern.Timestamp
}

func readingOf(row *mapping.Row) reading { return reading{string(row.Key), row.Timestamp} }

// replay takes some letters, in order.
func (b *Bridge) replay(ctx context.Context, index []indexed, overwrite bool) error {
	keys := make([][]byte, len(index))
	for i, letter := range index {
		keys[i] = letter.key
	}
	letters, err := b.Client.Table(b.DeadLetters).GetMany(ctx, keys, tern.Where(tern.InFamily(letterFamily)))
	if err != nil {
		return err
	}
	var a arrival
	for _, letter := range letters {
		if len(letter.Cells) > 0 {
			a.Messages = append(a.Messages, messageOf(letter))
		}
	}
	r, readings := round(slices.Collect(b.flights(a))), map[reading][]slot{}
	var repeats []slot
	for s := range r.slots {
		if s.message().repeat && !overwrite { // Its reading may have been deleted since.
			s.why[s.index] = errors.New(s.message().reason)
			repeats = append(repeats, s)
		} else if s.isDue() {
			readings[readingOf(s.row())] = append(readings[readingOf(s.row())], s)
		}
	}
	err = parallel.Try(ctx, rowCalls, slices.Collect(maps.Values(readings)), func(ctx context.Context, letters []slot) error {
		row, why := merge(letters)
		if why == nil {
			why = b.persist(ctx, func() error { return b.replayRow(ctx, &row, overwrite) })
		}
		if !errors.Is(why, tern.ErrInvalid) {
			return why
		}
		for _, s := range letters {
			s.why[s.index] = why
		}
		return nil
	})
	if err == nil {
		err = parallel.Try(ctx, rowCalls, repeats, b.clearIfStored)
	}
	if err != nil {
		return fmt.Errorf("replaying to table %s: %w", b.Table, err)
	}
	return b.settleLetters(ctx, r)
}

// clearIfStored lets a letter go if the table has all its cells.
func (b *Bridge) clearIfStored(ctx context.Context, s slot) error {
	if !s.isDue() {
		return nil
	}
	return b.persist(ctx, func() error {
		whole, err := b.compare(ctx, s.row())
		if errors.Is(err, errTaken) {
			return nil
		} else if whole && err == nil {
			s.why[s.index] = nil
		}
		return err
	})
}

// merge returns what the letters for one reading leave, if they are written in order.
func merge(letters []slot) (mapping.Row, error) {
	type winner struct {
		value []byte
		of    *Message
	}
	row, winners := mapping.Row{Key: letters[0].row().Key, Timestamp: letters[0].row().Timestamp}, map[string]winner{}
	for _, s := range slices.Backward(letters) {
		for _, c := range s.row().Columns {
			if w, found := winners[string(c.Name)]; !found {
				winners[string(c.Name)], row.Columns = winner{c.Value, s.message()}, append(row.Columns, c)
			} else if !w.of.follows(s.message()) && !bytes.Equal(c.Value, w.value) {
				return row, errUnordered
			}
		}
	}
	return row, nil
}

func (b *Bridge) replayRow(ctx context.Context, row *mapping.Row, overwrite bool) error {
	table, puts := b.rows(), b.appendPuts(nil, row)
	if overwrite {
		return table.Apply(ctx, row.Key, puts...)
	}
	if err := table.PutIfAbsent(ctx, row.Key, puts...); err != nil {
		return err
	}
	return errOf(b.compare(ctx, row))
}

// compare reports whether the table has all of a row's cells. It fails with errTaken if it has another value for one.
func (b *Bridge) compare(ctx context.Context, row *mapping.Row) (whole bool, _ error) {
	stored, err := b.rows().Get(ctx, row.Key, tern.Where(tern.Chain(tern.InFamily(b.family), tern.Between(row.Timestamp, row.Timestamp+1))))
	values := map[string][]byte{}
	for _, c := range stored.Cells {
		values[string(c.Qualifier)] = c.Value
	}
	whole = true
	for _, c := range row.Columns {
		if value, found := values[string(c.Name)]; !found {
			whole = false
		} else if !bytes.Equal(value, c.Value) {
			return false, errTaken
		}
	}
	return whole, err
}

// settleLetters deletes the letters that have been written, and gives the others their new reasons.
func (b *Bridge) settleLetters(ctx context.Context, r round) error {
	var changes tern.Batch
	for s := range r.slots {
		if key, why := s.message().letter, s.why[s.index]; why == nil {
			changes.Add(key, tern.DeleteFamily(letterFamily))
		} else {
			if s.message().repeat {
				why = asWrittenBefore(why)
			}
			changes.Add(key, tern.DeleteColumn(letterFamily, reasonColumn), tern.Put(letterFamily, reasonColumn, s.message().setAside, []byte(why.Error())))
		}
	}
	if err := b.writeAll(ctx, b.DeadLetters, &changes); err != nil {
		return err
	}
	for _, f := range r {
		b.count(f)
	}
	return nil
}
