package servermgr

import (
	"slices"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/observe/event"
)

// pulses keeps what a member's reports have for people to see, until the monitor looks.
type pulses struct {
	mu     sync.Mutex // Guards the fields below.
	latest control.Pulse
	at     time.Time
	events []event.Event // That have not been taken.
}

// due returns the PulseAfter of a poll that is held for so long. Every third asks for a pulse, or in a large cluster every second.
func (p *pulses) due(hold time.Duration, servers int) *uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.at)+hold < max(3*PollEvery, pollPerServer*time.Duration(servers)*3/2) || len(p.events) >= control.MaxEvents {
		return nil
	}
	return new(p.latest.Mark)
}

// add passes over a pulse that another poll has overtaken.
func (p *pulses) add(after *uint64, pulse *control.Pulse) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if after != nil && pulse != nil && *after == p.latest.Mark {
		p.latest, p.at, p.events = *pulse, time.Now(), append(p.events, pulse.Events...)
	}
}

// TakePulse returns a server's latest pulse, with the events since the last call. It returns nil if the server does not answer.
func (sm *Manager) TakePulse(id ids.Incarnation) *control.Pulse {
	m := sm.Find(id)
	if m == nil || !m.Answering() {
		return nil
	}
	m.pulses.mu.Lock()
	defer m.pulses.mu.Unlock()
	pulse := m.pulses.latest
	pulse.Events, m.pulses.events = m.pulses.events, nil
	pulse.Busiest.Tablets = slices.Clone(pulse.Busiest.Tablets) // The monitor fills in their server.
	return &pulse
}
