package rowcodec

import (
	"slices"
	"unicode/utf8"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"

	"github.com/terntables/tern/internal/gateway/bigtable/translate"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/schema"
)

// Batch gathers the entries of one write.
type Batch struct {
	cells   block.Block
	entries []int // The number of cells in each.
	scratch []cell.Cell
	puts    putReader // Empty but during a Request's Decode.

	additions []int // The entries that add to an aggregate.
	stamped   bool  // Some put asks for the server's time.
}

// Len returns the number of entries.
func (b *Batch) Len() int { return len(b.entries) }

// Cells returns the batch as client.Table.Write takes it.
func (b *Batch) Cells() (_ *block.Block, entries []int) {
	if len(b.entries) == b.cells.Len() {
		return &b.cells, nil
	}
	return &b.cells, b.entries
}

// Additions returns the indexes of the entries that add to an aggregate.
func (b *Batch) Additions() []int { return b.additions }

// Idempotent reports whether stock clients take it to be safe to send again.
func (b *Batch) Idempotent() bool { return len(b.additions) == 0 && !b.stamped }

// Sift removes each entry that has a cell to which check objects. It returns a slot for each entry that there was.
func (b *Batch) Sift(check func(*cell.Cell) error) []error {
	kept := Batch{stamped: b.stamped}
	var c cell.Cell
	objections, end := make([]error, b.Len()), 0
	for entry, cells := range b.entries {
		for i := end; i < end+cells && objections[entry] == nil; i++ {
			b.cells.Cell(i, &c)
			objections[entry] = check(&c)
		}
		if end += cells; objections[entry] == nil {
			if _, adds := slices.BinarySearch(b.additions, entry); adds {
				kept.additions = append(kept.additions, kept.Len())
			}
			kept.cells.AddSpan(block.Span{Block: &b.cells, From: end - cells, To: end})
			kept.entries = append(kept.entries, cells)
		}
	}
	*b = kept
	return objections
}

func (b *Batch) reset() {
	b.cells.Reset()
	b.entries, b.additions, b.stamped = b.entries[:0], b.additions[:0], false
}

// Add appends an entry, or changes nothing and says what is wrong with it.
func (b *Batch) Add(e translate.Entry) error {
	cells, err := translate.ToCells(b.scratch[:0], e)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(cells, func(c cell.Cell) bool { return c.Kind == cell.Add }) {
		b.additions = append(b.additions, b.Len())
	}
	b.addRow(cells, false)
	clear(cells) // They point into the request, which the batch outlives.
	b.scratch = cells
	return nil
}

func asksForServerTime(cells []cell.Cell) bool {
	for i := range cells {
		if cells[i].Timestamp == cell.ServerTime {
			return true
		}
	}
	return false
}

// addRow is told if the cells are known to have the columns of the entry before.
func (b *Batch) addRow(cells []cell.Cell, alike bool) {
	if b.stamped = b.stamped || asksForServerTime(cells); alike {
		b.cells.AddAlike(cells)
	} else {
		b.cells.AddRow(cells)
	}
	b.entries = append(b.entries, len(cells))
}

// readPuts takes a row's mutations, which have a tag, from the front of a message. It returns them in the memory of
// cells, which is empty. It returns none if they are not all valid puts, or are over a limit.
func readPuts(cells []cell.Cell, row []byte, from *fields, tag byte, maxCells, maxBytes int) []cell.Cell {
	ok := schema.CheckRowKey(row) == nil
	for ok && len(*from) > 0 && (*from)[0] == tag {
		cells = append(cells, cell.Cell{})
		c := &cells[len(cells)-1]
		c.Row = row
		ok = readPut(c, from.bytes(tag))
		maxBytes -= c.Size()
		ok = ok && len(cells) <= maxCells && maxBytes >= 0
	}
	if !ok {
		clear(cells)
		return cells[:0]
	}
	return cells
}

// readPut reports whether a mutation is a valid SetCell, and nothing more.
func readPut(c *cell.Cell, mutation fields) bool {
	origin := mutation.varint(mutationOriginTag, 0) // Go writes it first, and others last.
	set := fields(mutation.bytes(mutationSetTag))
	origin = mutation.varint(mutationOriginTag, origin)
	if set == nil || len(mutation) > 0 || origin > uint64(bigtablepb.Mutation_CLIENT_AUTO_GENERATED) {
		return false
	}
	c.Kind = cell.Put
	c.Family = set.bytes(setFamilyTag)
	c.Qualifier = set.bytes(setQualifierTag)
	micros := int64(set.varint(setTimestampTag, 0))
	c.Value = set.bytes(setValueTag)
	var err error
	c.Timestamp, err = translate.ToTimestamp(micros, bigtablepb.Mutation_TimestampOrigin(origin))
	return len(set) == 0 && err == nil && utf8.Valid(c.Family)
}
