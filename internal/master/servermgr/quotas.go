package servermgr

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/quota"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/keys"
)

// ruleOnQuotas turns the servers' reports into the ruling that the next polls carry, for the rest of the term.
func (sm *Manager) ruleOnQuotas() {
	var tables *registry.Mirror[registry.Table]
	if backoff.Until(sm.Ctx, func() (err error) { tables, err = sm.Registry.MirrorTables(sm.Ctx); return err }) != nil {
		return
	}
	var stored atomic.Pointer[map[ids.Table]int64]
	sm.Go(func() { sm.measurePartialTables(&stored) })
	for began := time.Now(); backoff.Sleep(sm.Ctx, sm.ReportEvery()) == nil; {
		var usage []quota.Usage
		members := sm.All()
		for _, m := range members {
			if report := m.Report(); report != nil {
				usage = append(usage, report.Quotas)
			}
		}
		if len(usage) < len(members) && sm.quotas.Load() == nil && time.Since(began) < maxSilence {
			continue // The last leader's ruling stands until all have reported.
		}
		limits := map[ids.Table]int64{}
		for _, t := range tables.All() {
			if t.MaxBytes > 0 && t.Stage == registry.Ready {
				limits[t.ID] = t.MaxBytes
			}
		}
		measured := cmp.Or(stored.Swap(nil), new(map[ids.Table]int64))
		sm.quotas.Store(quota.Rule(usage, limits, *measured, sm.quotas.Load()))
	}
}

// measurePartialTables keeps reading the sizes of the tables that lack a tablet from the catalog, for a small share of the time.
func (sm *Manager) measurePartialTables(stored *atomic.Pointer[map[ids.Table]int64]) {
	const restsPerRead = 20
	for took := time.Duration(0); backoff.Sleep(sm.Ctx, max(sm.ReportEvery(), min(restsPerRead*took, time.Minute))) == nil; {
		began, sizes := time.Now(), map[ids.Table]int64{}
		for table, size := range cmp.Or(sm.quotas.Load(), new(quota.Ruling)).Tables {
			if !size.Partial {
				continue
			}
			for row, err := range sm.Catalog.Scan(sm.Ctx, table, keys.Range{}, catalog.Skip{}) {
				if err != nil { // Its last size stands.
					delete(sizes, table)
					break
				}
				sizes[table] += row.Contents.Bytes()
			}
		}
		stored.Store(&sizes)
		took = time.Since(began)
	}
}

// Full reports whether a table has reached its size limit.
func (sm *Manager) Full(table ids.Table) bool {
	ruling := sm.quotas.Load()
	return ruling != nil && ruling.Tables[table].Full()
}
