package block

import (
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/cell"
)

// What follows is for reads that need a few cells of a block, such as gets.

// stored says which cells of an encoded block an opened one has.
type stored struct {
	count, size int // As the header declares them.
	cells       window
	wasted      int // As in a decoder.
}

// room returns what all the columns but the timestamps may add up to.
func (s *stored) room() int { return s.size - s.count*timestampBytes }

func (b *Block) isPart() bool { return b.stored.cells.len() < b.stored.count }

// OpenPart makes b the cells from <= i < to of another block, and loads its rows. That must have been opened, and have at most its rows
// loaded. b is valid for as long as its encoding is. Until b is loaded, its Summary is that of the whole, and its Size a guess.
func (b *Block) OpenPart(whole *Block, from, to int) error {
	b.Reset()
	b.count, b.size, b.stored = to-from, whole.size*(to-from)/whole.count, stored{count: whole.count, size: whole.size, cells: window{from, to}}
	b.rest, b.version, b.summary, b.missing = whole.rest, whole.version, whole.summary, whole.missing
	if whole.missing == missingAllButRows {
		b.rows.addKeys(&whole.rows, from, to)
	}
	return b.LoadRows()
}

// Divisible reports whether the block is in a state for OpenPart.
func (b *Block) Divisible() bool { return b.missing >= missingAllButRows && !b.isPart() }

// Wasteful reports whether a part has cost about as much to decode as the whole would have.
func (b *Block) Wasteful() bool { return b.stored.wasted > b.stored.size/8 }

// SearchRows calls search with a function like Row, whose result is valid until its next call. It loads the rows only if that is the quickest way to a few.
func (b *Block) SearchRows(search func(row func(i int) []byte)) error {
	if b.missing == missingAll && b.count > 0 && b.version >= Version2 {
		d := b.decoder()
		searched := d.searchTemplate(b.count, b.stored.room(), search)
		failed := d.failed
		if b.release(d); failed {
			return errs.New(errs.Corrupt, "block has malformed row keys")
		} else if searched {
			return nil
		}
	}
	if err := b.LoadRows(); err != nil {
		return err
	}
	search(b.Row)
	return nil
}

// searchTemplate reports false unless the column's items, or those of its runs, are made by a template.
func (d *decoder) searchTemplate(count, room int, search func(item func(i int) []byte)) bool {
	encoding, items, lengths := d.byte(), count, d.rest
	inRuns := encoding == asRuns
	if inRuns {
		items = d.int(count)
		lengths = d.rest
		d.skipNumbers(items)
		encoding = d.byte()
	}
	if encoding != asTemplate || !d.require(items > 0) {
		return false
	}
	t := d.readTemplate(items, room, window{0, items})
	defer d.dropTemplate(&t)
	if inRuns && !d.failed {
		d.rest = lengths
		d.readRunEnds(items, count)
	}
	if d.failed {
		return false
	}
	item := d.spare.take()
	search(func(i int) []byte {
		if inRuns {
			i, _ = slices.BinarySearch(d.runEnds, i+1)
		}
		item.reset()
		d.writeItems(item, &t, window{i, i + 1})
		return item.data
	})
	return true
}

// readRunEnds sets d.runEnds from the lengths of runs that have count items in all.
func (d *decoder) readRunEnds(runs, count int) {
	lengths, ends, end := d.list(&d.words, runs), resize(d.runEnds, runs), 0
	for i := range ends {
		end += int(min(getWord(lengths, i*wordBytes), MaxCells+1))
		ends[i] = end
	}
	d.runEnds = ends
	d.require(end == count)
}

// DeletesRow reports whether cell i is a cell.DeleteRow. It needs LoadKeys.
func (b *Block) DeletesRow(i int) bool { return b.kind(i) == cell.DeleteRow }
