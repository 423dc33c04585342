package assign

import (
	"maps"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
)

// A search reads every row of the catalog as fast as it can, which holds up the requests at the catalog's servers. So it needs a reason.
// A sweep looks for the reasons that nothing announces, such as a dead server's claim that lands late. It is bulk work, and no search waits for it.

const (
	// With no sign of trouble, sweeps rest assignEvery for each tabletsPerRest, but for no more than mostRests.
	tabletsPerRest = 2000
	mostRests      = 60
)

// signs are what the master knows without reading the catalog.
type signs struct {
	census  *census              // Of the last search.
	schemas map[ids.Table]uint64 // The version of each table.
	tablets int                  // That the servers have.
}

// sweepSchedule is asked once in assignEvery. The zero value is ready.
type sweepSchedule struct {
	last  signs
	rests int
}

// due holds after a search, since what that has set going may have failed before any report showed it; after a table has come or changed,
// since the call may have been left halfway; and if the servers have fewer tablets. A split may hide that last sign.
func (s *sweepSchedule) due(now signs) bool {
	due := now.census != s.last.census || !maps.Equal(now.schemas, s.last.schemas) || now.tablets < s.last.tablets ||
		s.rests >= min(now.tablets/tabletsPerRest, mostRests-1)
	if s.last, s.rests = now, s.rests+1; due {
		s.rests = 0
	}
	return due && !now.census.amiss // Searches then repeat by themselves.
}

func (a *Assigner) keepSweeping() {
	var schedule sweepSchedule
	for backoff.Sleep(a.Ctx, assignEvery) == nil {
		tables, err := a.tablesOf(a.Ctx, ids.DataGroup)
		now := signs{a.census.Load(), map[ids.Table]uint64{}, a.serverMgr.Tablets()}
		for _, table := range tables {
			now.schemas[table.ID] = table.Version
		}
		if err != nil || schedule.due(now) && !a.sweep(tables) {
			a.assignDue[ids.DataGroup].Raise()
		}
	}
}

// sweep reports whether a search would surely find nothing. It reads one tablet of the catalog at a time.
func (a *Assigner) sweep(tables []schema.Table) bool {
	membership, err := a.serverMgr.ReadMembership(a.Ctx)
	if err != nil {
		return false
	}
	skip := catalog.Skip{Owners: a.running(membership), Bodies: true, Damage: true, Bulk: true}
	sound := map[ids.Table]bool{}
	for _, group := range a.Catalog.Together(tables) {
		for id, rows := range a.Catalog.ListWhole(a.Ctx, group, skip) {
			if len(rows) > 0 {
				return false
			}
			sound[id] = true
		}
	}
	for _, table := range tables {
		if sound[table.ID] {
			continue
		}
		skip.Schema = table.Version
		for range a.Catalog.Scan(a.Ctx, table.ID, keys.Range{}, skip) { //nolint:errcheck // An error calls for a search, as a row does.
			return false
		}
	}
	return true
}
