package tabletgroup

import (
	"fmt"
	"time"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
)

// claimRoom refuses a write for which the group has no memory or disk.
func (tg *Group) claimRoom(table ids.Table, size int) (release func(), _ error) {
	if err := tg.available(); err != nil {
		return nil, err
	}
	return tg.admission.Admit(table, size)
}

// throttled returns the refusals of those of a record's tablets that are behind with compaction, and have had their share for now.
func (tg *Group) throttled(rec *record) (refusals map[*tabletState]error) {
	for _, p := range rec.parts {
		wait := admit.Patience
		if !tg.maintenance.AtWall(&p.Tablet) {
			if throttle := p.Throttle(); throttle == nil {
				continue
			} else if wait = throttle.Admit(time.Now(), p.bytes); wait == 0 {
				continue
			}
		}
		if refusals == nil {
			refusals = map[*tabletState]error{}
		}
		busy := admit.Refusal(errs.OfTablet, wait, fmt.Sprintf("the tablet is being written faster than %s can merge its files: slow down", tg.Owner.Name))
		busy.Tell = wait >= admit.Patience
		refusals[p.tabletState] = busy
	}
	return refusals
}
