package filegc

// A dead row may be in a file that its own tablet has long left, and that others keep. Only a view of the whole catalog shows that.
// So a purge of some rows goes by files:
//
//  1. Wait for the files that were being written when it began. No later file can have a row that was dead by then.
//  2. Search the earlier ones, for those that may have such a row. Large volumes are sifted as ever, so the cost follows what is partly dead.
//  3. Advise the tablets to leave those, in every round, until each is deleted or is only in backups.
//
// It changes no row, and deletes nothing that a round would not. So a mistake here can cost time or leave bytes, but lose nothing.

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/lsm/compaction"
	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/master/servermgr"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/replication"
	"github.com/terntables/tern/internal/storage/storefmt"
)

// siftedSearches is how many rounds a search takes if there is a sieve. The first one's is from before the purge, and hides new garbage.
// Each keeps back one shared or dead file in 10,000, and not the same ones. So the chance to miss one is far below that of a checksum's failing.
const siftedSearches = 4

const readsAtOnce = 2 * lead.CallsAtOnce

// purge is one call of Purge.
type purge struct {
	table   ids.Table
	rows    keys.Set
	earlier func(ids.File) bool // It was begun before the purge.
	waits   func(why error)
	done    chan struct{}
	over    atomic.Bool

	// Only collect uses the rest.
	searches int                 // The rounds that have been searched to their ends.
	searched bool                // Those are enough.
	doubtful bool                // A storage node took no part in the search, which must be repeated once it is back.
	files    map[ids.File]bool   // Those that are left, and whether each has been deleted.
	own      compaction.Coverage // By the table's slices, in the span that is being searched.
	sifted   compaction.Coverage // Likewise, of the partly dead files that the sieve has kept back.
	clean    map[ids.File]bool   // Those that have been read, and lack the rows.
	unseen   error               // What this round could not look at.
	fetching bool                // The table still has files in an off-site copy.
}

// Purge returns once no file of a table, and no garbage, holds what had been dropped from some of its rows, or compacted away, before the call.
// The same then goes for the rows that the catalog had compacted away. It fails only if ctx ends, and tells waits why it has not ended.
func (c *Collector) Purge(ctx context.Context, table ids.Table, rows keys.Set, waits func(why error)) error {
	p := &purge{table: table, rows: rows, waits: waits, done: make(chan struct{}), files: map[ids.File]bool{}, clean: map[ids.File]bool{}}
	if err := c.awaitWriters(ctx, p); err != nil {
		return err
	}
	c.purging.Lock()
	c.purges = append(c.purges, p)
	c.purging.Unlock()
	defer p.over.Store(true)
	select {
	case <-p.done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// awaitWriters is step 1.
func (c *Collector) awaitWriters(ctx context.Context, p *purge) error {
	var next map[ids.Incarnation]uint64
	var newest ids.Incarnation
	p.earlier = func(f ids.File) bool {
		first, asked := next[f.Writer]
		return asked && f.Seq < first || !asked && f.Writer <= newest
	}
	return lead.Persist(ctx, p.waits, func() error {
		writing, err := servermgr.AskAll(ctx, c.serverMgr, control.Writing, rpc.None{})
		if err != nil {
			return err
		}
		if next == nil {
			limit, err := c.Registry.TicketLimit(ctx) // Incarnations are numbered from the same sequence.
			if err != nil {
				return err
			}
			next, newest = map[ids.Incarnation]uint64{}, ids.Incarnation(limit)
			for id, w := range writing {
				next[id] = w.Next
			}
		}
		for id, w := range writing {
			if slices.ContainsFunc(w.Open, func(seq uint64) bool { return seq < next[id] }) {
				return errs.New(errs.Busy, "incarnation %d is still writing a file from before it", id)
			}
		}
		return nil
	})
}

// purges are those that began before a round.
type purges []*purge

func (c *Collector) purgesOfRound() purges {
	c.purging.Lock()
	defer c.purging.Unlock()
	c.purges = slices.DeleteFunc(c.purges, func(p *purge) bool { return p.over.Load() })
	for _, p := range c.purges {
		p.unseen, p.fetching = nil, false
	}
	return slices.Clone(c.purges)
}

func (all purges) has(f ids.File) bool {
	return slices.ContainsFunc(all, func(p *purge) bool { _, found := p.files[f]; return found })
}

func (all purges) missed(why error) {
	for _, p := range all {
		p.unseen = cmp.Or(p.unseen, why)
	}
}

// beginSpan returns the visitor for its survey.
func (all purges) beginSpan(span replication.Span, wanted func(ids.File) bool) visitor {
	for _, p := range all {
		p.own, p.sifted = compaction.Coverage{}, compaction.Coverage{}
	}
	return func(table *schema.Table, c *tablet.Contents) {
		for _, p := range all {
			if p.table != table.ID {
				continue
			}
			if p.fetching = p.fetching || c.OffsiteBytes() > 0; !p.searched {
				p.own.Add(*c, 0, wanted)
			}
			if p.searches == 0 {
				p.sifted.AddBroken(*c, func(f ids.File) bool { return span.Contains(f) && !wanted(f) && p.earlier(f) })
			}
		}
	}
}

// noteSpan takes the survey of a span, and the listing from before it.
func (all purges) noteSpan(ctx context.Context, span replication.Span, l replication.Listing, needed survey, reader *sstable.Cache) {
	all.missed(l.Partial)
	for _, p := range all {
		if !p.searched {
			p.search(ctx, l, needed, reader)
			p.searchSifted(ctx, reader)
		}
		p.own, p.sifted = nil, nil
		maps.DeleteFunc(p.files, func(f ids.File, deleted bool) bool {
			_, listed := l.Sizes[f]
			_, inTable := needed.coverage[f]
			_, inAny := needed.files[f]
			return span.Contains(f) && !inTable && (inAny || !listed && l.Partial == nil && (deleted || span.ListsAll(f.Volume)))
		})
	}
}

// search is step 2, for one span. A file that cannot be read may hold anything.
func (p *purge) search(ctx context.Context, l replication.Listing, needed survey, reader *sstable.Cache) {
	// Another table can have the table's dead sections by a restore, or in a file from before cluster version 7.
	elsewhere := keys.NewSet(append(slices.Clone(p.rows), keys.Prefix(wire.CatalogKey(p.table, nil)))...)
	var unsure []ids.File
	for f, size := range l.Sizes {
		_, own := p.own[f]
		_, inAny := needed.files[f]
		switch _, known := p.files[f]; {
		case known || p.clean[f] || !p.earlier(f):
		case !inAny:
			p.files[f] = false
		case own && !p.own.Whole(f, size-storefmt.TrailerBytes), !own && needed.coverage.Deserted(f, size-storefmt.TrailerBytes):
			unsure = append(unsure, f)
		}
	}
	holds := parallel.Map(readsAtOnce, unsure, func(f ids.File) bool {
		rows, live := elsewhere, needed.coverage.Begins
		if _, own := p.own[f]; own {
			rows, live = p.rows, p.own.WholeSection
		}
		held, _ := reader.MayHold(ctx, f, l.Sizes[f]-storefmt.TrailerBytes, rows, func(offset int64) bool { return !live(f, offset) })
		return held
	})
	for i, f := range unsure {
		if holds[i] {
			p.files[f] = false
		} else {
			p.clean[f] = true
		}
	}
}

// searchSifted needs no listing, since a file that the sieve is meant to keep back is one section.
func (p *purge) searchSifted(ctx context.Context, reader *sstable.Cache) {
	unsure := slices.Collect(maps.Keys(p.sifted))
	holds := parallel.Map(readsAtOnce, unsure, func(f ids.File) bool {
		held, _ := reader.MayHold(ctx, f, p.sifted.Longest(f), p.rows, func(int64) bool { return true })
		return held
	})
	for i, f := range unsure {
		if holds[i] {
			p.files[f] = false
		}
	}
}

func (all purges) noteDeleted(files []ids.File) {
	for _, p := range all {
		for _, f := range files {
			if _, found := p.files[f]; found {
				p.files[f] = true
			}
		}
	}
}

// endRound follows a round that has had no failure.
func (all purges) endRound(sifted bool) {
	for _, p := range all {
		if !p.searched {
			p.searches++
			p.searched, p.doubtful = !sifted || p.searches >= siftedSearches, p.doubtful || p.unseen != nil
		}
		switch {
		case p.unseen != nil:
			p.waits(p.unseen)
		case p.doubtful:
			p.searches, p.searched, p.doubtful = 0, false, false
		case len(p.files) > 0:
			p.waits(errs.New(errs.Busy, "%d files have yet to be rewritten or deleted", len(p.files)))
		case !p.searched:
			p.waits(errs.New(errs.Busy, "files are still being searched"))
		case p.fetching:
			p.waits(errs.New(errs.Busy, "the table still reads files of an off-site copy"))
		default:
			p.over.Store(true)
			close(p.done)
		}
	}
}
