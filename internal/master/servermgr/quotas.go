package servermgr

import (
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/quota"
	"github.com/terntables/tern/internal/meta/registry"
)

// ruleOnQuotas turns the servers' reports into the ruling that the next polls carry, for the rest of the term.
func (sm *Manager) ruleOnQuotas() {
	var tables *registry.Mirror[registry.Table]
	if backoff.Until(sm.Ctx, func() (err error) { tables, err = sm.Registry.MirrorTables(sm.Ctx); return err }) != nil {
		return
	}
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
		sm.quotas.Store(quota.Rule(usage, limits, sm.quotas.Load()))
	}
}

// Full reports whether a table has reached its size limit.
func (sm *Manager) Full(table ids.Table) bool {
	ruling := sm.quotas.Load()
	return ruling != nil && ruling.Tables[table].Full()
}
