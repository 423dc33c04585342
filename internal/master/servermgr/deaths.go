package servermgr

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/registry"
)

// missedFor is how long a server that has died is asked after.
const missedFor = time.Hour

// Why a server has lost its lease, as far as the last poll of it tells.
const (
	stopped    = "it was told to stop"
	exited     = "its process is gone: its port refuses connections"
	restarted  = "it has joined again, as a later incarnation"
	silent     = "it stopped answering and its lease ran out: it is frozen, cut off, or its machine is down"
	gaveUp     = "it was still answering, but gave up its lease or could not renew it: its own log says why"
	beforeTerm = "it lost its lease before this master had heard from it"
)

// deaths explains fences to people. Nothing is decided by it.
type deaths struct {
	causes  sync.Map      // By incarnation, what to say if it loses its lease now.
	ordered sync.Map      // The same, for those whose leases the master has chosen to end.
	missing sync.Map      // By name, when a server died that had not been told to stop.
	count   *atomic.Int64 // Of such deaths. It outlasts the term.
}

// polled follows each poll of a member.
func (d *deaths) polled(m *Member, err error, superseded bool) {
	cause := silent
	switch report := m.Report(); {
	case m.ctx.Err() != nil:
		return // The poll failed because the lease had ended.
	case report != nil && report.Leaving:
		cause = stopped
	case superseded:
		cause = restarted
	case errors.Is(err, syscall.ECONNREFUSED):
		cause = exited
	case err == nil || errs.Is(err, errs.NotServing):
		cause = gaveUp
	}
	if known, _ := d.causes.Load(m.Incarnation); known != cause {
		d.causes.Store(m.Incarnation, cause)
	}
}

// fenced returns why an incarnation was.
func (d *deaths) fenced(in registry.Incarnation) string {
	cause, known := d.causes.LoadAndDelete(in.ID)
	if reason, ok := d.ordered.LoadAndDelete(in.ID); ok {
		cause = reason
	} else if !known {
		cause = beforeTerm
	}
	if cause != stopped {
		d.missing.Store(in.Name, time.Now())
		d.count.Add(1)
	}
	return cause.(string)
}

// Missed tells of the servers that have lately died, and are not back.
func (sm *Manager) Missed() (notes []string) {
	for name, died := range sm.deaths.missing.Range {
		ago := time.Since(died.(time.Time))
		if ago > missedFor || slices.ContainsFunc(sm.All(), func(m *Member) bool { return m.Name == name }) {
			sm.deaths.missing.Delete(name)
		} else {
			notes = append(notes, fmt.Sprintf("%s died %v ago, and is not back: look at its log, and start it again", name, ago.Round(time.Second)))
		}
	}
	slices.Sort(notes)
	return notes
}
