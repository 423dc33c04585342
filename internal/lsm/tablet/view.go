package tablet

import (
	"context"
	"io"
	"math"
	"slices"
	"sync/atomic"

	"github.com/terntables/tern/internal/base/charge"
	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/memtable"
	"github.com/terntables/tern/internal/lsm/mergeiter"
	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

// Latest makes a view see every record applied, durable or not.
const Latest ids.Position = math.MaxUint64

// View is a tablet at one moment. It keeps its files in use until it is closed,
// which must be after its cursors are. One goroutine may use it at a time.
type View struct {
	t       *Tablet
	edition *pinnedContents
	buffers []memtable.Snapshot // Oldest first.
	upTo    ids.Position        // It has at least the records up to this.
	gaps    []gap
	horizon clock.Horizon
	held    bool // HoldAt has been called.
	pinner  *pins
	pins    []*clock.Horizon // In pinner, by Prepare.

	memtableDeletes bool         // The memtables held a delete, even one that is not yet durable.
	memtableCells   atomic.Int64 // See MemtableCells.
	// memtableUses counts the scans of several ranges, and the cursors over memtables but for those that have proved empty.
	memtableUses atomic.Int32
}

// View returns a snapshot that holds the records up to upTo, each of them whole,
// and any later ones that are known to be durable. It returns nil if the tablet
// has been closed or split.
func (t *Tablet) View(upTo ids.Position) *View {
	return t.DurableView(func() ids.Position { return upTo })
}

// DurableView is View for a reader. It asks what is durable only once it has its horizon,
// so that it sees every prepared write that has ceased to hold the horizon back.
func (t *Tablet) DurableView(durable func() ids.Position) *View {
	t.mu.Lock()
	buffers := t.buffers
	t.mu.Unlock()
	for _, b := range buffers {
		b.BeforeRead()
	}

	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed {
		return nil
	}
	t.edition.refs.Add(1)
	v := &View{t: t, edition: t.edition, horizon: t.pins.advance(t.env, t.edition), pinner: t.pins, buffers: make([]memtable.Snapshot, len(t.buffers))}
	upTo := max(durable(), t.durable)
	v.upTo, v.gaps = min(upTo, t.applied), t.gaps
	// Tidy widens what memtables show from the oldest on, and a sibling's may be
	// running. Going the other way, we cannot see a record without its forerunners.
	for i, b := range slices.Backward(t.buffers) {
		v.buffers[i] = b.Snapshot(upTo)
		v.memtableDeletes = v.memtableDeletes || v.buffers[i].HasDeletes()
	}
	return v
}

// CompactionView is View for Compact alone: its scans would miss what is in the memtables. A
// compaction can outlast several flushes, and must not keep their memory from being freed.
func (t *Tablet) CompactionView() *View {
	v := t.View(Latest)
	if v != nil {
		v.closeBuffers()
	}
	return v
}

// Close may be called more than once.
func (v *View) Close() {
	if v.edition == nil {
		return
	}
	for _, h := range v.pins {
		v.pinner.unpin(h)
	}
	v.t.env.release(v.edition)
	v.edition = nil
	v.closeBuffers()
}

func (v *View) closeBuffers() {
	for i := range v.buffers {
		v.buffers[i].Close()
	}
	v.buffers = nil
}

// Contents returns the stored part of what the view sees.
func (v *View) Contents() Contents { return v.edition.Contents }

// LastScanBegun says that the view will be given no further scan. It lets go of the memtables if the scans so far have no use for them.
func (v *View) LastScanBegun() {
	if v.memtableUses.Load() == 0 {
		for i := range v.buffers {
			v.buffers[i].Shed()
		}
	}
}

// OutdatedMemory is that of memtable.Snapshot, for all the view's.
func (v *View) OutdatedMemory() (bytes int64) {
	for i := range v.buffers {
		bytes += v.buffers[i].OutdatedMemory()
	}
	return bytes
}

// MemtableCells returns how many cells the view's scans have taken from memtables.
func (v *View) MemtableCells() int64 { return v.memtableCells.Load() }

// ScanOptions adjusts a Scan. If Wanted is not nil, only the puts within it matter. Those
// are exactly as without it. Outside it some are left out, and dead ones may show.
type ScanOptions = sstable.ScanOptions

// Scan yields the live puts of the tablet's rows in the set. A span may be part
// of a stored block of which only the rows have been loaded.
func (v *View) Scan(ctx context.Context, set keys.Set, o ScanOptions) block.Cursor {
	set = set.Intersect(v.t.r)
	if v.edition.Tiered() {
		set = v.edition.cutAtBucket(set, o.Reverse)
	}
	open := func(r keys.Range, o ScanOptions) block.Cursor {
		if o.Reverse || v.held || r.IsSingle() {
			return v.scan(ctx, r, o, v.horizon, nil)
		}
		return v.scanPastGaps(ctx, r, o)
	}
	if len(set) == 1 {
		return open(set[0], o)
	}
	v.memtableUses.Add(1)
	for i := range v.buffers {
		v.buffers[i].ExpectScans(set)
	}
	o.Handover = &sstable.Handover{Reverse: o.Reverse}
	return &setCursor{left: set, options: o, open: open}
}

// Unflushed yields the live puts that the memtables have for a row, as if there were no files.
func (v *View) Unflushed(ctx context.Context, row []byte) block.Cursor {
	c := v.edition.Contents
	return mergeiter.New(ctx, appendBuffers(nil, v.buffers, keys.Single(row), ScanOptions{}), mergeiter.Options{Rules: c.rules(c.RuleVersion, v.horizon)})
}

// Stored yields the puts that some contents hold at the Env's horizon, or at their own if that is later, with no tablet to
// serve them, and leaves the cache alone. It does not keep their files in use.
func (e *Env) Stored(ctx context.Context, c Contents, r keys.Range) block.Cursor {
	v := &View{t: &Tablet{env: e}, edition: &pinnedContents{Contents: c}, horizon: c.reachedOr(e.horizon())}
	o := ScanOptions{Bulk: true, Account: charge.Of(ctx)}
	return mergeiter.New(ctx, v.layers(ctx, c.Slices, c.RuleVersion, r, o), mergeiter.Options{Rules: c.rules(c.RuleVersion, v.horizon), Account: o.Account})
}

func (v *View) scan(ctx context.Context, r keys.Range, o ScanOptions, horizon clock.Horizon, dead *int) block.Cursor {
	c := v.edition.Contents
	var limits mergeiter.Limits
	if o.Wanted != nil {
		limits = mergeiter.Limits{Versions: o.Wanted.Versions, RowCells: o.Wanted.RowCells}
	}
	o.Wanted, o.Account = c.needed(o.Wanted), charge.Of(ctx)
	layers := v.layers(ctx, affecting(c.Slices, o.Wanted), c.RuleVersion, r, o)
	stored := len(layers)
	layers = appendBuffers(layers, v.buffers, r, o)
	for i := stored; i < len(layers); i++ {
		layers[i].Cursor = &countingCursor{Cursor: layers[i].Cursor, view: v}
	}
	v.memtableUses.Add(int32(len(layers) - stored))
	return mergeiter.New(ctx, layers,
		mergeiter.Options{Rules: c.rules(c.RuleVersion, horizon), Reverse: o.Reverse, Limits: limits, Dead: dead, Account: o.Account, Patience: o.Patience})
}

// affecting returns the slices that may have wanted puts, or deletes that may hide some.
func affecting(list []Slice, wanted *cell.Bounds) []Slice {
	if wanted == nil {
		return list
	}
	var kept []Slice
	var withPuts []keys.Range
	for i := range list {
		switch s := &list[i]; {
		case !s.putsMiss(wanted):
			kept, withPuts = append(kept, *s), append(withPuts, s.Range)
		case s.Deletes > 0 && slices.ContainsFunc(withPuts, s.Range.Overlaps):
			kept = append(kept, *s)
		}
	}
	return kept
}

// countingCursor counts the cells that it yields from a memtable. If there are none, it lets go of that at once.
type countingCursor struct {
	block.Cursor
	view         *View
	begun, empty bool
}

func (c *countingCursor) Next() (block.Span, error) {
	if c.empty {
		return block.Span{}, io.EOF
	}
	span, err := c.Cursor.Next()
	c.view.memtableCells.Add(int64(span.To - span.From))
	if err == io.EOF && !c.begun { // A wrapped EOF is a failure, not the end.
		c.empty = true
		c.Close()
		c.view.memtableUses.Add(-1)
	}
	c.begun = true
	return span, err
}

// Skip implements mergeiter.Skipper.
func (c *countingCursor) Skip(spent *cell.Cell, wholeRow bool) {
	if skipper, ok := c.Cursor.(mergeiter.Skipper); ok {
		skipper.Skip(spent, wholeRow)
	}
}

// layers opens the parts of the slices that lie in r, to be merged under the
// rules of a rule version. Slices of earlier rule versions become one layer, already judged.
func (v *View) layers(ctx context.Context, list []Slice, ruleVersion int, r keys.Range, o ScanOptions) []mergeiter.Layer {
	earlier := 0
	for earlier < len(list) && list[earlier].RuleVersion < ruleVersion {
		earlier++
	}
	layers := make([]mergeiter.Layer, 0, len(list)+len(v.buffers))
	if earlier > 0 {
		below := o
		below.Patience = o.Patience.Inner()
		inner := v.layers(ctx, list[:earlier], ruleVersion-1, r, below)
		judged := mergeiter.New(ctx, inner,
			mergeiter.Options{Rules: v.edition.rules(ruleVersion-1, v.horizon), Reverse: o.Reverse, Account: o.Account, Patience: below.Patience})
		layers = append(layers, mergeiter.Layer{Cursor: judged, Versions: true})
	}
	drops := v.edition.dropsWithin(r)
	for i := earlier; i < len(list); i++ {
		s := &list[i]
		if s.Suffix.Excludes(r) || s.misses(o.Wanted) {
			continue
		}
		if cursor := v.open(ctx, s, r.Intersect(s.Range), drops, o); cursor != nil {
			layers = append(layers, mergeiter.Layer{Cursor: cursor, Versions: s.Versions})
		}
	}
	return layers
}

// open returns a cursor over the rows of s in part that no drop hides, or nil if there can be none.
func (v *View) open(ctx context.Context, s *Slice, part keys.Range, drops []Drop, o ScanOptions) block.Cursor {
	if part.Empty() {
		return nil
	}
	if len(drops) == 0 {
		return v.t.env.cache.Scan(ctx, s.Section, part, o)
	}
	if left := (keys.Set{part}).Without(s.dropped(drops)...); len(left) > 0 {
		return v.t.env.cache.ScanSet(ctx, s.Section, left, o)
	}
	return nil
}

func appendBuffers(layers []mergeiter.Layer, buffers []memtable.Snapshot, r keys.Range, o ScanOptions) []mergeiter.Layer {
	for i := range buffers {
		o := o
		if o.Wanted != nil && o.Wanted.Versions > 0 && slices.ContainsFunc(buffers[i+1:], memtable.Snapshot.HasDeletes) {
			o.Wanted = new(*o.Wanted)
			o.Wanted.Versions = 0
		}
		layers = buffers[i].AppendLayers(layers, r, o)
	}
	return layers
}

// setCursor scans the ranges of a set one after another.
type setCursor struct {
	left    keys.Set
	options ScanOptions
	open    func(keys.Range, ScanOptions) block.Cursor
	current block.Cursor
}

func (s *setCursor) Next() (block.Span, error) {
	for {
		if s.current != nil {
			if span, err := s.current.Next(); err != io.EOF { // A wrapped EOF is a failure, not the end.
				return span, err
			}
			s.Close()
		}
		r := s.first()
		if r == nil {
			return block.Span{}, io.EOF
		} else if s.options.Reverse {
			s.left = s.left[:len(s.left)-1]
		} else {
			s.left = s.left[1:]
		}
		s.options.Handover.Left = s.left
		s.current = s.open(*r, s.options)
	}
}

func (s *setCursor) first() *keys.Range {
	switch {
	case len(s.left) == 0:
		return nil
	case s.options.Reverse:
		return &s.left[len(s.left)-1]
	}
	return &s.left[0]
}

func (s *setCursor) Close() {
	if s.current != nil {
		s.current.Close()
		s.current = nil
	}
}
