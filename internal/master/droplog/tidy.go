package droplog

import (
	"cmp"
	"context"
	"slices"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
)

// MaxBytes bounds the records of all tables together. It holds some 30,000 drops of one prefix, or 150 lists of 5,000.
const MaxBytes = 8 << 20

// A full log is trimmed by one part in trimShare, so that few drops have to wait for that.
const trimShare = 16

// existing is what the tables' records say.
type existing struct {
	tables   map[ids.Table]bool
	backedUp map[string]bool // By name.
	all      []registry.Table
}

// needsSummary reports whether a restore, or the table itself, could miss a record.
func (x existing) needsSummary(e *entry) bool { return x.tables[e.Table] || x.backedUp[e.Name] }

// takeTurn also reads the tables' records.
func (l *Log) takeTurn(ctx context.Context, work func(existing) error) (err error) {
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	x := existing{tables: map[ids.Table]bool{}, backedUp: map[string]bool{}}
	if x.all, err = l.Registry.Tables(ctx); err != nil {
		return err
	}
	for _, table := range x.all {
		if x.tables[table.ID] = true; table.IsBackup() {
			x.backedUp[table.Backup.Table] = true
		}
	}
	return work(x)
}

// Tidy gives a summary to each table that may have had drops of which there is no record, and saves what is unsaved.
func (l *Log) Tidy(ctx context.Context) error {
	if err := l.awaitLoaded(ctx); err != nil {
		return err
	}
	return l.takeTurn(ctx, func(x existing) error {
		issued, err := l.Registry.TicketLimit(ctx)
		if err != nil {
			return err
		}
		l.mu.Lock()
		for _, table := range x.all {
			if table.Stage == registry.Ready && !table.IsHidden() && l.lacksRecords(table) {
				l.reopen(l.summary(table.ID, table.Name), l.now()).Issued = uint64(issued)
			}
		}
		spent := l.claim(func(e *entry) bool { return e.ID == 0 && !x.needsSummary(e) })
		l.mu.Unlock()
		return l.store(ctx, spent)
	})
}

// lacksRecords reports whether a table may have had drops that neither a record nor its summary stands for: before an upgrade,
// before the copy that it was restored from, or in records that the masters have lost. It needs l.mu.
func (l *Log) lacksRecords(table registry.Table) bool {
	if s := l.entries[key{table: table.ID}]; s != nil && s.Issued != 0 {
		return l.Registry.FromEarlierGeneration(s.Issued)
	}
	return !table.BeganEmpty || l.Registry.FromEarlierGeneration(uint64(table.ID))
}

// summary returns a table's, which the caller is to change. It needs l.mu.
func (l *Log) summary(table ids.Table, name string) *entry {
	s := l.entries[key{table: table}]
	if s == nil {
		now := l.now()
		s = l.add(registry.Drop{Name: name, Drop: wire.Drop{Table: table, Rows: wire.PackRows(keys.Set{{}}), Began: now, Ended: 1, Complete: true, Erased: now}})
	}
	s.unsaved = true
	return s
}

// reopen makes a summary stand for rows that were dropped at a time, and have not been erased. It needs l.mu.
func (l *Log) reopen(s *entry, dropped int64) *entry {
	if s.Erased != 0 || dropped < s.Began {
		s.Began = dropped
	}
	s.Erased = 0
	s.opened++
	return s
}

// claim makes busy the idle entries that pass a test. It needs l.mu.
func (l *Log) claim(test func(*entry) bool) (claimed []*entry) {
	for _, e := range l.entries {
		if !e.busy && test(e) {
			e.busy, claimed = true, append(claimed, e)
		}
	}
	return claimed
}

// store saves what is unsaved, and only then deletes some entries that the caller has claimed. It needs the turn.
func (l *Log) store(ctx context.Context, spent []*entry) error {
	l.mu.Lock()
	unsaved := l.claim(func(e *entry) bool { return e.unsaved })
	records := make([]*registry.Drop, len(spent))
	for i, e := range spent {
		records[i] = new(e.Drop)
	}
	l.mu.Unlock()
	err := parallel.Try(ctx, lead.CallsAtOnce, unsaved, l.save)
	if err == nil {
		err = l.AsLeader.DeleteDrops(ctx, records)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range unsaved {
		e.busy = false
	}
	for _, e := range spent {
		if e.busy = false; err == nil {
			delete(l.entries, e.key())
			l.bytes -= e.size
		}
	}
	return err
}

// makeRoom forgets old records if one of some size would not fit. Drops that are being recorded at once can pass the limit by their sizes.
func (l *Log) makeRoom(ctx context.Context, size int) error {
	l.mu.Lock()
	fits := l.bytes+size <= l.limit
	l.mu.Unlock()
	if fits {
		return nil
	}
	return l.takeTurn(ctx, func(x existing) error {
		l.mu.Lock()
		var spent []*entry
		if l.bytes+size > l.limit {
			spent = l.forget(x, l.bytes+size-l.limit+l.limit/trimShare)
		}
		l.mu.Unlock()
		return l.store(ctx, spent)
	})
}

// forget claims entries of so many bytes, and has their summaries stand for them. It takes from the table that has most, so that one which is
// dropped from all day costs no other its records. The tables that are gone count as one. It needs l.mu.
func (l *Log) forget(x existing, bytes int) (spent []*entry) {
	type share struct {
		entries []*entry
		bytes   int
	}
	byTable, shares := map[ids.Table]*share{}, []*share{{}}
	for _, e := range l.entries {
		if e.busy || e.ID == 0 {
			continue
		}
		s := shares[0]
		if x.tables[e.Table] {
			if s = byTable[e.Table]; s == nil {
				s = new(share)
				byTable[e.Table], shares = s, append(shares, s)
			}
		}
		s.entries, s.bytes = append(s.entries, e), s.bytes+e.size
	}
	for _, s := range shares {
		slices.SortFunc(s.entries, func(a, b *entry) int { return cmp.Compare(a.ID, b.ID) })
	}
	for bytes > 0 {
		s := slices.MaxFunc(shares, func(a, b *share) int { return cmp.Compare(a.bytes, b.bytes) })
		if len(s.entries) == 0 {
			break
		}
		e := s.entries[0]
		s.entries, s.bytes, bytes = s.entries[1:], s.bytes-e.size, bytes-e.size
		if e.busy, spent = true, append(spent, e); x.needsSummary(e) {
			l.summarize(e)
		}
	}
	return spent
}

// summarize needs l.mu.
func (l *Log) summarize(e *entry) {
	s := l.summary(e.Table, e.Name)
	if e.Erased == 0 {
		l.reopen(s, e.Began)
	} else if s.Erased != 0 {
		s.Erased = max(s.Erased, e.Erased)
	}
	s.Complete = s.Complete && e.Complete
	s.Forgotten, s.Ended, s.Ticket = s.Forgotten+1, max(s.Ended, e.Ended), max(s.Ticket, e.Ticket)
}
