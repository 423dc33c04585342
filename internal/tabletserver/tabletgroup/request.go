package tabletgroup

import (
	"bytes"
	"sync"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/prefetch"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/commit"
)

// pooledBytes is the size of the largest write whose memory is used again.
const pooledBytes = 4 << 20

// write is a request on its way into the log.
type write struct {
	group   *Group
	urgent  bool
	writer  schema.Follower
	table   ids.Table
	encoded []byte
	cells   block.Block
	entries []entry
	rows    []late.Row // Of each entry.
	// locked has the rows whose entries need a row lock: because a transaction
	// has the row, or because one of them must read before it writes.
	locked map[string]bool
	// pushedBack has the tablets that take no more just now.
	pushedBack map[*tabletState]error
	time       writeTime
	closed     closed
	summer     wire.Summer

	record record      // The other entries that are accepted.
	some   block.Block // Their cells, unless those are all.
}

type entry struct {
	from, to     int // Its cells.
	tablet       int // In the tablets that classify was given.
	err          error
	leftOut      bool // See wire.WriteRequest.Entries.
	milliseconds bool // As in wire.WriteRequest.
}

var writes = sync.Pool{New: func() any { return &write{locked: map[string]bool{}} }}

// newWrite returns a write that must be ended.
func newWrite(tg *Group) *write {
	w := writes.Get().(*write)
	w.group = tg
	return w
}

// end is called when the write's call ends.
func (w *write) end() {
	if w.group.commits.Release(&w.record.Record) && w.cells.Size() <= pooledBytes {
		w.cells.Reset()
		w.group, w.encoded, w.pushedBack, w.closed = nil, nil, nil, nil
		w.record.reset(nil)
		clear(w.locked)
		writes.Put(w)
	}
}

func (w *write) load(request *wire.WriteRequest) error {
	if err := w.cells.Load(); err != nil {
		return errs.New(errs.Invalid, "malformed write: %w", err)
	}
	w.table, w.encoded, w.entries = request.Table, request.Cells, w.entries[:0]
	w.urgent, w.writer = request.Urgent, request.Follower
	at, n := 0, w.cells.Len()
	for _, size := range request.Entries {
		leftOut := size < 0
		if size = max(size, -size); size < 1 || size > n-at {
			return errs.New(errs.Invalid, "malformed write: an entry is empty, or runs past the last cell")
		}
		w.entries = append(w.entries, entry{from: at, to: at + size, leftOut: leftOut, milliseconds: request.Milliseconds})
		at += size
	}
	if len(request.Entries) > 0 && at < n {
		return errs.New(errs.Invalid, "malformed write: some cells belong to no entry")
	}
	for ; at < n; at++ {
		w.entries = append(w.entries, entry{from: at, to: at + 1, milliseconds: request.Milliseconds})
	}
	w.rows = w.rows[:0]
	for i := range w.entries {
		w.rows = append(w.rows, late.RowOf(w.table, w.cells.Row(w.entries[i].from)))
	}
	return nil
}

var errLeftOut = errs.New(errs.Invalid, "the entry was not asked for")

// classify finds each entry refused, locked or plain, and gathers the plain ones.
func (w *write) classify() {
	routes := w.group.layout.Load().of(w.table)
	w.record.reset(routes.tablets)
	w.record.Table, w.record.Urgent = w.table, w.urgent
	w.record.group, w.record.plainOf, w.record.notBefore = w.group, w, w.time.micros
	w.route(routes)
	var elsewhere, recovering error
	// The client sends again what is refused for now. So a row's later entries must be refused with it, or they would be applied first.
	var putOff map[string]error
	var told errs.Refusals
	whole := true
	for i := range w.entries {
		e := &w.entries[i]
		switch {
		case e.err != nil:
		case putOff != nil && putOff[string(w.cells.Row(e.from))] != nil:
			e.err = putOff[string(w.cells.Row(e.from))]
		case e.tablet >= 0 && w.record.partAt(e.tablet).gate != nil:
			if e.err = w.check(e, w.record.partAt(e.tablet)); e.err != nil && errs.Is(e.err, errs.Busy) {
				if putOff == nil {
					putOff = map[string]error{}
				}
				putOff[string(w.cells.Row(e.from))] = e.err
			}
		case e.tablet >= 0 && w.record.partAt(e.tablet).Replaying:
			if recovering == nil {
				recovering = w.group.recovering()
			}
			e.err = recovering
		default:
			if elsewhere == nil {
				elsewhere = w.group.notServing()
			}
			e.err = elsewhere
		}
		if e.err != nil {
			e.err, whole = told.Share(e.err), false
		}
	}

	// The client's bytes are logged as they came, unless they are padded beyond what was admitted.
	whole = whole && len(w.locked) == 0 && len(w.encoded) <= w.cells.Size()+(w.cells.Len()+1)*commit.CellOverheadBytes
	w.some.Reset()
	for i, e := range w.entries {
		from := e.from
		if !whole {
			if e.err != nil || w.locked[string(w.cells.Row(e.from))] {
				continue
			}
			from = w.some.Len()
			w.some.AddSpan(block.Span{Block: &w.cells, From: e.from, To: e.to})
		}
		p := w.record.partAt(e.tablet)
		p.add(from, from+e.to-e.from)
		w.record.rows = append(w.record.rows, w.rows[i])
		if p.stamped {
			w.addStamped(e)
		}
	}
	if whole {
		w.record.seal(&w.cells, w.encoded)
	} else {
		w.record.seal(&w.some, w.some.Encode(nil, block.Fast))
	}
}

// route checks each entry's key, finds its tablet, and gives that a part of the record. With thousands of
// tablets nearly every step is a cache miss, so each pass prefetches what the next one needs.
func (w *write) route(routes *router) {
	routes.prefetch(len(w.entries))
	for i := range w.entries {
		e := &w.entries[i]
		row := w.cells.Row(e.from)
		e.tablet, e.err = -1, schema.CheckRowKey(row)
		if e.leftOut {
			e.err = errLeftOut
		}
		if e.err == nil {
			e.tablet = routes.index(row)
		}
	}
	if len(routes.tablets) > cachedTablets {
		for i := range w.entries {
			if index := w.entries[i].tablet; index >= 0 {
				routes.tablets[index].prefetch()
			}
		}
	}
	for i := range w.entries {
		if index := w.entries[i].tablet; index >= 0 {
			w.record.addPart(index)
		}
	}
	for i := range w.record.parts {
		p := &w.record.parts[i]
		prefetch.Line(prefetch.Of(p.gate))
	}
}

func (w *write) check(e *entry, p *part) error {
	if err := p.gate.access.CheckWrite(w.writer); err != nil {
		return err
	}
	if err := w.pushedBack[p.tabletState]; err != nil {
		return err
	}
	row := w.cells.Row(e.from)
	var c cell.Cell
	checked, size := w.cells.Representatives(e.from, e.to)
	for i := e.from; i < checked; i++ {
		w.cells.Cell(i, &c)
		if i > e.from && !bytes.Equal(c.Row, row) {
			return errs.New(errs.Invalid, "malformed write: one entry has cells of two rows")
		}
		if err := p.gate.families.Check(&c); err != nil {
			return err
		}
		if err := w.closed.check(p.gate.families, &c); err != nil {
			return err
		}
		if err := w.time.check(p.tabletState, p.gate, &c, c.Timestamp == cell.ServerTime); err != nil {
			return err
		}
		size += c.Size()
		if c.NeedsStamp() && p.isAhead(w.time.micros) || e.milliseconds && p.Data.NeedsAlign(&c) { // See Row.stampFor for the first.
			w.locked[string(row)] = true
		} else if c.Kind == cell.Put {
			p.stamped = p.stamped || c.Timestamp == cell.ServerTime
		} else if c.Kind == cell.Add || tablet.NeedsPrepare(p.gate.families, &c) {
			w.locked[string(row)] = true
		}
	}
	p.bytes += size + (e.to-e.from)*commit.CellOverheadBytes
	return checkRowSize(size)
}

func checkRowSize(size int) error {
	if size > cell.MaxRowBytes {
		return errs.New(errs.Invalid, "the write to one row has %d bytes: cut it into writes of %d or fewer", size, cell.MaxRowBytes)
	}
	return nil
}

// markLocked adds to w.locked the plain rows that a transaction has, if there are any. It needs the commit lock until the
// record is committed. A transaction that locks a row meanwhile takes its snapshot under the commit lock, and so sees the record.
func (w *write) markLocked() (found bool) {
	for row := range w.group.rowLocks.InUse(w.table, w.record.Cells) {
		w.locked[string(row)], found = true, true
	}
	return found
}

// lockedRows returns the accepted entries of each locked row.
func (w *write) lockedRows() (rows [][]*entry) {
	if len(w.locked) == 0 {
		return nil
	}
	index := map[string]int{}
	for i := range w.entries {
		e := &w.entries[i]
		if row := string(w.cells.Row(e.from)); e.err == nil && w.locked[row] {
			if _, seen := index[row]; !seen {
				index[row], rows = len(rows), append(rows, nil)
			}
			rows[index[row]] = append(rows[index[row]], e)
		}
	}
	return rows
}

func (w *write) reply() *wire.WriteReply {
	reply := new(wire.WriteReply)
	var index map[string]int // Of Failures, by message.
	for i, e := range w.entries {
		if e.err == nil {
			continue
		}
		if index == nil {
			index = map[string]int{}
		}
		at, seen := index[e.err.Error()]
		if !seen {
			at, index[e.err.Error()] = len(reply.Failures), len(reply.Failures)
			reply.Failures = append(reply.Failures, wire.Failure{Error: errs.From(e.err)})
		}
		reply.Failures[at].Entries = append(reply.Failures[at].Entries, i)
	}
	return reply
}
