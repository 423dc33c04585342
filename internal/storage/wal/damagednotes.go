package wal

import (
	"slices"
	"time"

	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/files"
)

// A witness that cannot read its notes does not know which logs they concern. It gives them up once every log has closed its open
// segment and the next, whose roll may have been on its way. So all logs roll while any witness reports damage, idle ones too.

// The pause between those rolls doubles, because a log that awaits its seal can keep the report up for long.
const (
	firstRollPause   = time.Second
	longestRollPause = 30 * time.Second
)

// damageWatch times the rolls of one log.
type damageWatch struct {
	masters *registry.Mirror[registry.Leader] // May be nil.
	changed <-chan struct{}                   // Closed when those differ from what due last saw.
	next    <-chan time.Time                  // Nil unless damage is reported.
	at      time.Time                         // Of the next roll.
	pause   time.Duration
}

// due reports whether the log is to roll now. It is to be called again when changed or next is ready, or the view is stale.
func (d *damageWatch) due(view *files.View) bool {
	var masters []registry.Leader
	if d.masters != nil {
		masters, d.changed = d.masters.Get()
	}
	if !view.NotesDamaged && !slices.ContainsFunc(masters, func(m registry.Leader) bool { return m.NotesDamaged }) {
		d.next, d.at, d.pause = nil, time.Time{}, 0
		return false
	}
	if time.Now().Before(d.at) {
		return false
	}
	d.pause = min(max(2*d.pause, firstRollPause), longestRollPause)
	d.at = time.Now().Add(d.pause)
	d.next = time.After(d.pause)
	return true
}
