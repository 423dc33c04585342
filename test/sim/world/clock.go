package world

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/terntables/tern/internal/base/clock"
)

// SkewClock moves the host's wall clock by d. Its timers and its uptime do not move.
func (h *Host) SkewClock(d time.Duration) (undo func()) { return raise(h.world, &h.skew, d) }

// Wall is part of clock.Machine.
func (h *Host) Wall() int64 {
	h.world.mu.Lock()
	defer h.world.mu.Unlock()
	return time.Now().Add(h.skew).UnixMicro()
}

// Uptime is part of clock.Machine. It starts again after PowerOff.
func (h *Host) Uptime() clock.Uptime {
	h.world.mu.Lock()
	defer h.world.mu.Unlock()
	kernel := cmp.Or(h.kernel, h)
	machine, _, _ := strings.Cut(kernel.Name, ":") // As in an address.
	return clock.Uptime{Boot: fmt.Sprint(machine, " ", kernel.boots), Elapsed: time.Since(kernel.booted)}
}

// AwaitsNTP is part of clock.Machine.
func (h *Host) AwaitsNTP() bool {
	h.world.mu.Lock()
	defer h.world.mu.Unlock()
	return h.noNTP
}

// DelayNTP makes the host's kernel show that NTP has not set its clock, until undo is called.
func (h *Host) DelayNTP() (undo func()) {
	h.world.change(func() { h.noNTP = true })
	return func() { h.world.change(func() { h.noNTP = false }) }
}

// SkewUptime moves the host's uptime by d. It goes back for a virtual machine whose uptime has stood still.
func (h *Host) SkewUptime(d time.Duration) { h.world.change(func() { h.booted = h.booted.Add(-d) }) }

// RunOn makes the host a container, with an address of its own and the uptime of another host.
func (h *Host) RunOn(kernel *Host) { h.world.change(func() { h.kernel = kernel }) }

func (h *Host) reboot() {
	h.world.change(func() {
		h.boots++
		h.booted = time.Now()
	})
}
