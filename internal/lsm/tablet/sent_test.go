package tablet

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/scanreply"
)

// sent is what a client can find in the bytes of an answer.
type sent struct {
	answer []cell.Cell // The cells that its parts name.
	all    []cell.Cell // Those of all its blocks.
	named  int         // The parts whose block came earlier.
	rest   *keys.Range
}

func appendClones(cells []cell.Cell, s block.Span) []cell.Cell {
	var c cell.Cell
	for i := s.From; i < s.To; i++ {
		s.Block.Cell(i, &c)
		cells = append(cells, c.Clone())
	}
	return cells
}

// answer serves a read as a tablet server does, and decodes the result as a client does.
func (r *rig) answer(v *View, request *wire.ReadRequest) (s sent) {
	program, err := filter.Compile(r.Context(), request.Filter.AfterBounds())
	r.check(err)
	cells := v.ScanForClient(r.Context(), request.Ranges, ScanOptions{Reverse: request.Reverse, Wanted: request.Filter.Bounds()})
	defer cells.Close()
	var kept wire.Kept[*block.Block]
	r.check(scanreply.Stream(cells, request, program, v.t.r, make([]byte, 4<<10), func(chunk *wire.Chunk) error {
		for _, part := range chunk.Parts {
			b := new(block.Block)
			if wire.IsKeptName(part.Block) {
				b, _ = kept.Take(part.Block)
				s.named++
			} else {
				r.check(b.Decode(bytes.Clone(part.Block)))
				s.all = appendClones(s.all, block.Span{Block: b, To: b.Len()})
			}
			if part.From > part.To && request.Keeps == 0 {
				r.Fatal("a part runs backwards, and the caller has not said that it may")
			}
			for span := range wire.PartSpans(b, part.From, part.To) {
				s.answer = appendClones(s.answer, span)
			}
			kept.Keep(b, part.To, b.Len(), request.Keeps)
		}
		if chunk.Rest != nil {
			s.rest = &keys.Range{Start: bytes.Clone(chunk.Rest.Start), End: bytes.Clone(chunk.Rest.End)}
		}
		return nil
	}))
	return s
}

// wholeAnswer asks for the rest, as a client does, since an answer that takes long ends early. Any other must be whole.
func (r *rig) wholeAnswer(v *View, request wire.ReadRequest) sent {
	began := time.Now()
	s := r.answer(v, &request)
	if time.Since(began) < time.Second || s.rest == nil {
		return s
	}
	if request.Limit > 0 {
		rows := slices.CompactFunc(slices.Clone(s.answer), func(a, b cell.Cell) bool { return bytes.Equal(a.Row, b.Row) })
		if request.Limit -= int64(len(rows)); request.Limit <= 0 {
			return s
		}
	}
	if request.Ranges = request.Ranges.Intersect(*s.rest); len(request.Ranges) == 0 {
		return s
	}
	more := r.wholeAnswer(v, request)
	return sent{append(s.answer, more.answer...), append(s.all, more.all...), s.named + more.named, more.rest}
}

// filtered returns the first rows of what a filter lets through of some cells.
func (r *rig) filtered(cells []cell.Cell, tree *filter.Tree, limit int64) []cell.Cell {
	program, err := filter.Compile(r.Context(), tree)
	r.check(err)
	var in, out block.Block
	for i := range cells {
		in.Add(&cells[i])
	}
	if len(cells) > 0 {
		r.check(program.Feed(block.Span{Block: &in, To: in.Len()}, &out))
	}
	r.check(program.End(&out))
	all, end := block.Span{Block: &out, To: out.Len()}, 0
	for rows := int64(0); end < all.To && (limit == 0 || rows < limit); rows++ {
		end = all.SkipRow(end, out.Row(end))
	}
	return appendClones(nil, block.Span{Block: &out, To: end})
}

func (h *history) filter(depth int) filter.Tree {
	if depth < 2 && h.IntN(3) == 0 {
		return filter.Tree{Op: pick(h, filter.Chain, filter.Chain, filter.Interleave), Parts: []filter.Tree{h.filter(depth + 1), h.filter(depth + 1)}}
	}
	return pick(h,
		filter.Tree{Op: filter.ColumnLimit, Count: 1 + h.IntN(2)},
		filter.Tree{Op: filter.ColumnLimit, Count: 1},
		filter.Tree{Op: filter.RowLimit, Count: 1 + h.IntN(4)},
		filter.Tree{Op: filter.RowOffset, Count: 1},
		filter.Tree{Op: filter.TimeRange, From: pick(h, 0, max(h.timestamp(), 0))},
		filter.Tree{Op: filter.TimeRange, Until: max(h.timestamp(), tick)},
		filter.Tree{Op: filter.FamilyRegex, Text: []byte("a")},
		filter.Tree{Op: filter.QualifierRegex, Text: []byte(pick(h, "q", "q*", "q?"))},
		filter.Tree{Op: filter.ValueRegex, Text: []byte(pick(h, `\C*`, `\C*7\C*`))},
		filter.Tree{Op: filter.RowRegex, Text: []byte(pick(h, `\C*`, `\C*1\C*`))},
		filter.Tree{Op: filter.StripValue})
}

// compareSent checks the answer to a random read of a set, and that the bytes sent hold no cell that the model lacks.
func (h *history) compareSent(v *View, m model, set keys.Set) sent {
	if set = set.Intersect(v.t.r); len(set) == 0 {
		return sent{}
	}
	request := &wire.ReadRequest{Ranges: set, Reverse: h.IntN(3) == 0, Limit: pick(h, 0, 0, 1, h.Int64N(300))}
	request.Keeps = pick(h, 0, 2, wire.MaxKeeps, wire.MaxKeeps)
	if h.IntN(2) == 0 {
		request.Filter = new(h.filter(0))
	}
	s := h.wholeAnswer(v, *request)
	want := h.filtered(m.scan(set, request.Reverse), request.Filter, request.Limit)
	h.agree(s.answer, want, []any{request, request.Filter}, request.Reverse)
	for _, c := range s.all {
		live := func(l cell.Cell) bool { // A filter may have stripped the value.
			return cell.Compare(&l, &c) == 0 && (bytes.Equal(l.Value, c.Value) || len(c.Value) == 0)
		}
		if !slices.ContainsFunc(m[string(c.Row)], live) {
			h.Fatalf("after record %d, the answer to %+v holds the dead cell %s", h.pos, request, describe([]cell.Cell{c}))
		}
	}
	return s
}

// fleetHistory writes devices' readings in order of time, so that layers have long runs of rows, which a few late ones cut into.
type fleetHistory struct {
	*history
	devices, now, killPercent int
}

func (f *fleetHistory) key(device, at int) []byte { return fmt.Appendf(nil, "d%d#%05d", device, at) }

func (f *fleetHistory) reading(device, at int) (cells []cell.Cell) {
	for q := range f.qualifiers {
		value := fmt.Sprintf(`{"at":%d,"value":%d}`, at, f.Uint32())
		cells = append(cells, put(string(f.key(device, at)), "a", "qqq"[:q], int64(at)*tick, value))
	}
	return cells
}

func (f *fleetHistory) send(cells []cell.Cell) {
	for _, c := range cells {
		f.model.apply(c, f.table.Families, f.horizon.Load())
	}
	f.apply(f.tablets[0], cells...)
}

// advance writes a stretch of time. Every eighth reading is late, and some old ones are overwritten, outranked or deleted.
func (f *fleetHistory) advance() {
	for end := f.now + 1 + f.IntN(150); f.now < end; f.now++ {
		for device := range f.devices {
			if f.now%8 != 0 {
				f.send(f.reading(device, f.now))
			} else if late := f.now - 8*(device*5+3); late >= 0 {
				f.send(f.reading(device, late))
			}
		}
	}
	for f.IntN(100) < f.killPercent {
		cells := f.reading(f.IntN(f.devices), f.IntN(f.now))
		c := pick(f.history, cells...)
		newer := c
		newer.Timestamp++
		f.send([]cell.Cell{pick(f.history, c, c, c, newer, cell.Cell{Row: c.Row, Kind: cell.DeleteRow})})
	}
	f.horizon.Store(int64(f.now) * tick)
	f.model.expire(f.table.Families, f.horizon.Load())
}

func TestStoredBlocksAreSentDespiteLateRowsButNeverWithADeadCell(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := &history{rig: newRig(t, int64(seed%2)<<20), Rand: rand.New(rand.NewPCG(seed, 2)), model: model{}}
			h.env.Fine, h.qualifiers = true, pick(h, 1, 3)
			f := fleetHistory{history: h, devices: pick(h, 1, 3), killPercent: pick(h, 0, 30, 60)}
			var err error
			rule := pick(h, schema.Rule{}, schema.Rule{}, schema.Rule{MaxVersions: 1}, schema.Rule{MaxAge: 400 * tick * time.Microsecond})
			h.table, err = h.table.Alter([]schema.Change{{Op: schema.Create, Family: "a", Rule: rule}})
			h.check(err)
			tablet := Open(h.env, keys.Range{}, Contents{Families: h.table.Families})
			h.tablets = []*Tablet{tablet}
			named := 0
			for range 10 {
				f.advance()
				switch n := len(tablet.Contents().Slices); h.IntN(6) {
				case 0, 1:
					h.pack(tablet, h.pos&^1)
				case 2:
					if n > 1 {
						h.compact(tablet, n-2, n)
					}
				default:
					h.flush(tablet)
				}
				v := tablet.View(Latest)
				for range 8 {
					device := h.IntN(f.devices)
					some := func() keys.Range {
						from := h.IntN(f.now)
						return pick(h, keys.Single(f.key(device, from)), keys.Range{Start: f.key(device, from), End: f.key(device, from+h.IntN(200))})
					}
					named += h.compareSent(v, h.model, pick(h, everything, keys.NewSet(some()), keys.NewSet(some(), some(), some(), some()))).named
				}
				v.Close()
			}
			if named == 0 {
				t.Error("no stored block was sent with late rows cutting into it")
			}
		})
	}
}
