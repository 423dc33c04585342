package patterns

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/terntables/tern"
)

const (
	family    = "f"
	batchRows = 500
	tablets   = 6
	// flushes is how often a fill flushes its table, whose rows so lie in several files.
	flushes = 5
)

// valueOf is what a cell must hold, so that any answer can be checked without a model.
func valueOf(dst, row, qualifier []byte, ts tern.Timestamp) []byte {
	hash := (xxhash.Sum64(row) ^ xxhash.Sum64(qualifier) + uint64(ts)) * 0x9e3779b97f4a7c15
	if string(qualifier) != prose {
		return strconv.AppendUint(dst, hash>>32, 10)
	}
	r := rand.NewPCG(hash, 0)
	for range proseWords/2 + r.Uint64()%proseWords {
		dst = append(append(dst, words[r.Uint64()%uint64(len(words))]...), ' ')
	}
	return dst
}

// The values of the column prose have about proseWords words.
const prose, proseWords = "text", 80

var words = strings.Fields(`the a of to and in is was that for on with as by at from pump valve sensor reading pressure temperature battery
	signal gateway firmware update failed passed restarted engineer visited replaced checked normal high low alarm cleared site north south`)

func put(b *tern.Batch, row []byte, ts tern.Timestamp, qualifiers ...[]byte) {
	puts := make([]tern.Mutation, len(qualifiers))
	for i, q := range qualifiers {
		puts[i] = tern.Put(family, q, ts, valueOf(nil, row, q, ts))
	}
	b.Add(row, puts...)
}

// hexKey is like a hash of n.
func hexKey(seed uint64, n int) []byte {
	r := rand.NewPCG(seed, uint64(n))
	return fmt.Appendf(nil, "%016x%016x", r.Uint64(), r.Uint64())
}

func hexCuts() (cuts [][]byte) {
	for i := 1; i < tablets; i++ {
		cuts = append(cuts, fmt.Appendf(nil, "%04x", i<<16/tablets))
	}
	return cuts
}

// cutsOf divides the keys of the numbers below count.
func cutsOf(count int, key func(int) []byte) (cuts [][]byte) {
	for i := 1; i < tablets; i++ {
		cuts = append(cuts, key(i*count/tablets))
	}
	return slices.CompactFunc(cuts, bytes.Equal)
}

func number(dst []byte, n int) []byte { return binary.BigEndian.AppendUint64(dst, uint64(n)) }

// writes makes count rows in batches, and flushes so many times on the way.
func writes(name string, count, flushes int, row func(b *tern.Batch, n int, r *rand.Rand)) step {
	calls := (count + batchRows - 1) / batchRows
	return step{name, calls, func(ctx context.Context, t table, call int, r *rand.Rand) error {
		var b tern.Batch
		for n := call * batchRows; n < min((call+1)*batchRows, count); n++ {
			row(&b, n, r)
		}
		if err := t.Write(ctx, &b); err != nil || (call+1)*flushes/(calls+1) == (call+2)*flushes/(calls+1) {
			return err
		}
		return t.client.Flush(ctx, t.name)
	}}
}

// expect checks that an answer has so many rows of so many cells, and that each cell is one that was written.
func expect(answer iter.Seq2[tern.Row, error], rows, cells int) error {
	var want []byte
	found := 0
	for row, err := range answer {
		if err != nil {
			return err
		}
		if found++; len(row.Cells) != cells {
			return fmt.Errorf("row %q has %d cells, not %d", row.Key, len(row.Cells), cells)
		}
		for i := range row.Cells {
			c := &row.Cells[i]
			if want = valueOf(want[:0], row.Key, c.Qualifier, c.Timestamp); !bytes.Equal(c.Value, want) {
				return fmt.Errorf("row %q has %q in column %q, not %q", row.Key, c.Value, c.Qualifier, want)
			}
		}
	}
	if found != rows {
		return fmt.Errorf("the answer has %d rows, not %d", found, rows)
	}
	return nil
}

func listed(rows []tern.Row, err error) iter.Seq2[tern.Row, error] {
	return func(yield func(tern.Row, error) bool) {
		if err != nil {
			yield(tern.Row{}, err)
			return
		}
		for i := 0; i < len(rows) && yield(rows[i], nil); {
			i++
		}
	}
}

func drawKeys(count int, r *rand.Rand, key func(*rand.Rand) []byte) [][]byte {
	keys := make([][]byte, count)
	for i := range keys {
		keys[i] = key(r)
	}
	return keys
}

// gets reads count rows in each call, which all have so many cells.
func gets(name string, calls, count, cells int, key func(*rand.Rand) []byte, options ...tern.ReadOption) step {
	return step{name, calls, func(ctx context.Context, t table, _ int, r *rand.Rand) error {
		if count == 1 {
			row, err := t.Get(ctx, key(r), options...)
			return expect(listed([]tern.Row{row}, err), 1, cells)
		}
		return expect(listed(t.GetMany(ctx, drawKeys(count, r, key), options...)), count, cells)
	}}
}

// scans reads sets that have so many rows of so many cells.
func scans(name string, calls, rows, cells int, set func(*rand.Rand) tern.RowSet, options ...tern.ReadOption) step {
	return step{name, calls, func(ctx context.Context, t table, _ int, r *rand.Rand) error {
		return expect(t.Scan(ctx, set(r), options...), rows, cells)
	}}
}

// mixed makes a call of each of the others with each call of the first.
func mixed(name string, all ...step) step {
	return step{name, all[0].calls, func(ctx context.Context, t table, n int, r *rand.Rand) (err error) {
		for i := 0; i < len(all) && err == nil; i++ {
			err = all[i].call(ctx, t, n, r)
		}
		return err
	}}
}
