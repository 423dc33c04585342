package replay

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/terntables/tern/internal/block"
	"github.com/terntables/tern/internal/errs"
	"github.com/terntables/tern/internal/ids"
	"github.com/terntables/tern/internal/keys"
	"github.com/terntables/tern/internal/wal"
)

// Plan divides the replay of one sealed log. Every heir gets the same one.
type Plan struct {
	ID       string // Chosen at random.
	Segments []wal.Segment
	Heirs    []string // Their addresses.
	Bequests []Bequest
}

// Bequest is one tablet of a Plan.
type Bequest struct {
	_     struct{} `cbor:",toarray"`
	Table ids.Table
	Range keys.Range
	After ids.Position // The records up to here are in its files.
	Heir  int
}

// batchBytes is the size at which a batch of records is full.
const batchBytes = 1 << 20

// piece is the part of a segment that one heir needs: batches, in each of which
// every record follows its position and its length.
type piece [][]byte

func (p *piece) add(pos ids.Position, r *Record) {
	size := 2*binary.MaxVarintLen64 + HeaderBytes + len(r.Cells)
	if n := len(*p); n == 0 || len((*p)[n-1])+size > batchBytes {
		*p = append(*p, nil)
	}
	batch := &(*p)[len(*p)-1]
	header := r.AppendHeader(make([]byte, 0, HeaderBytes))
	*batch = binary.AppendUvarint(*batch, uint64(pos))
	*batch = binary.AppendUvarint(*batch, uint64(len(header)+len(r.Cells)))
	*batch = append(append(*batch, header...), r.Cells...)
}

func (p piece) each(f func(ids.Position, Record) error) error {
	for _, batch := range p {
		for len(batch) > 0 {
			pos, n := binary.Uvarint(batch)
			size, m := binary.Uvarint(batch[max(n, 0):])
			if n <= 0 || m <= 0 || size > uint64(len(batch)-n-m) {
				return errs.New(errs.Corrupt, "a piece of a log is cut short")
			}
			batch = batch[n+m:]
			record, err := Parse(batch[:size])
			if err == nil {
				err = f(ids.Position(pos), record)
			}
			if err != nil {
				return err
			}
			batch = batch[size:]
		}
	}
	return nil
}

// knife cuts records by heir.
type knife struct {
	tables map[ids.Table][]Bequest // In key order.
	pieces []piece                 // By heir.

	in      block.Block
	out     []block.Block // By heir.
	touched []int         // The heirs with something in out.
	encoded []byte
}

// everyHeir asks newKnife for all the pieces.
const everyHeir = -1

func newKnife(plan *Plan, heir int) *knife {
	k := &knife{
		tables: map[ids.Table][]Bequest{},
		pieces: make([]piece, len(plan.Heirs)),
		out:    make([]block.Block, len(plan.Heirs)),
	}
	for _, b := range plan.Bequests {
		if heir == everyHeir || heir == b.Heir {
			k.tables[b.Table] = append(k.tables[b.Table], b)
		}
	}
	for _, bequests := range k.tables {
		slices.SortFunc(bequests, func(a, b Bequest) int { return bytes.Compare(a.Range.Start, b.Range.Start) })
	}
	return k
}

// cut leaves out the cells that are in files already, and those of tablets that
// the dead server had given up.
func (k *knife) cut(pos ids.Position, stored []byte) error {
	record, err := Parse(stored)
	bequests := k.tables[record.Table]
	if err != nil || len(bequests) == 0 {
		return err
	}
	if err := k.in.Decode(record.Cells); err != nil {
		return err
	}
	for i := range k.in.Len() {
		row := k.in.Row(i)
		at := sort.Search(len(bequests), func(j int) bool { return bytes.Compare(bequests[j].Range.Start, row) > 0 }) - 1
		if at < 0 || pos <= bequests[at].After || !keys.Below(row, bequests[at].Range.End) {
			continue
		}
		out := &k.out[bequests[at].Heir]
		if out.Len() == 0 {
			k.touched = append(k.touched, bequests[at].Heir)
		}
		out.AddSpan(block.Span{Block: &k.in, From: i, To: i + 1})
	}
	for _, heir := range k.touched {
		k.encoded = k.out[heir].Encode(k.encoded[:0], block.Raw)
		k.pieces[heir].add(pos, &Record{Table: record.Table, Now: record.Now, Cells: k.encoded})
		k.out[heir].Reset()
	}
	k.touched = k.touched[:0]
	return nil
}

// Valid reports whether heir, and the heir of every bequest, is one of the plan's.
func (p *Plan) Valid(heir int) bool {
	stranger := func(heir int) bool { return heir < 0 || heir >= len(p.Heirs) }
	return !stranger(heir) && !slices.ContainsFunc(p.Bequests, func(b Bequest) bool { return stranger(b.Heir) })
}
