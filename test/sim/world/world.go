// Package world is make-believe machines for real nodes to run on: a network,
// an etcd and disks, all of which can be made to misbehave. It is for use inside
// a testing/synctest bubble, whose timers it shares. Each host has a wall clock of its own.
//
// A node touches the world only by messages, etcd calls and disk calls, so these
// Steps are the only places where it can matter that it crashes. A test that
// intercepts them can strike between any two steps of any protocol, and the
// node's code needs no hooks.
package world

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/storage/disk"
)

// Lateness is how long a Late step takes. It outlasts a lease, and the time that
// any caller waits for etcd or for the catalog.
const Lateness = 8 * time.Second

// World is safe for concurrent use, and so are its hosts and processes. No method
// that causes or ends a fault blocks, so an interceptor may call them.
type World struct {
	// Etcd is where etcd is, for cutting others off from it.
	Etcd *Host

	ctx     context.Context // Ends with the world.
	store   *memkv.Store
	latency time.Duration

	mu      sync.Mutex // Guards the fields below, and those of hosts, processes and connections.
	luck    *rand.Rand
	hosts   map[string]*Host
	cuts    map[link]int // How many faults hold up each link.
	leases  []kv.Lease
	serving *etcdRun      // Of store, unless a fault has started etcd from another folder.
	changed chan struct{} // Closed and replaced when a fault begins or ends.

	interceptors []*func(Step) Fate // Replaced, never modified.
}

// link is one direction between two hosts.
type link struct{ from, to *Host }

// New returns a world in which a message or a sync takes about latency. It lasts
// as long as ctx.
func New(ctx context.Context, seed uint64, latency time.Duration) *World {
	w := &World{
		ctx: ctx, store: memkv.New(), latency: latency, luck: rand.New(rand.NewPCG(seed, 0)),
		hosts: map[string]*Host{}, cuts: map[link]int{}, changed: make(chan struct{}),
	}
	w.serving = w.newEtcdRun(w.store)
	w.Etcd = w.NewHost("etcd")
	return w
}

// Store returns etcd as it truly is, which no fault keeps from a test.
func (w *World) Store() kv.Store { return w.store }

// Step is something that a host is about to do.
type Step struct {
	Host   *Host
	To     *Host  // Nil for a call to its disk.
	What   string // The name of a method, or of a call to etcd or to the disk.
	On     string // The key or the file, for those.
	Begins bool   // It is the first message of a call between hosts.
}

func (s Step) String() string {
	if s.To == nil {
		return fmt.Sprint(s.Host, " ", s.What, " ", s.On)
	}
	return strings.TrimSpace(fmt.Sprint(s.Host, " > ", s.To, " ", s.What, " ", s.On))
}

// Fate is what becomes of a Step.
type Fate string

const (
	// Proceed lets the step happen.
	Proceed Fate = ""
	// Lose keeps it from happening. A connection is reset, and a call fails.
	Lose Fate = "lose"
	// Late makes it happen after Lateness, when whoever wanted it has given up.
	Late Fate = "delay"
	// Tardy makes it happen after half a second, before the terms of a change run out.
	Tardy Fate = "short delay"
)

// Intercept has f decide the fate of every step, until stop is called. It is called
// from many goroutines. The first of several that does not say Proceed has its way.
func (w *World) Intercept(f func(Step) Fate) (stop func()) {
	w.change(func() { w.interceptors = append(slices.Clone(w.interceptors), &f) })
	return func() {
		w.change(func() {
			w.interceptors = slices.DeleteFunc(slices.Clone(w.interceptors), func(other *func(Step) Fate) bool { return other == &f })
		})
	}
}

func (w *World) decide(s Step) Fate {
	w.mu.Lock()
	interceptors := w.interceptors
	w.mu.Unlock()
	for _, f := range interceptors {
		if fate := (*f)(s); fate != Proceed {
			return fate
		}
	}
	return Proceed
}

// change makes a change that somebody may be waiting for.
func (w *World) change(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
	close(w.changed)
	w.changed = make(chan struct{})
}

// raise adds to a measure of trouble until the result is called. Faults can so
// overlap in any order.
func raise[N ~int | ~int64](w *World, measure *N, by N) (undo func()) {
	w.change(func() { *measure += by })
	return sync.OnceFunc(func() { w.change(func() { *measure -= by }) })
}

// await reports whether ready, which is called under the lock, came true before ctx ended.
func (w *World) await(ctx context.Context, ready func() bool) bool {
	for ctx.Err() == nil {
		w.mu.Lock()
		ok, changed := ready(), w.changed
		w.mu.Unlock()
		if ok {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return false
}

// Cut holds up all that goes from some hosts to others. As with TCP, what has been
// sent arrives when the cut is healed, unless the connection is reset before.
func (w *World) Cut(from, to []*Host) (heal func()) {
	count := func(by int) {
		for _, a := range from {
			for _, b := range to {
				w.cuts[link{a, b}] += by
			}
		}
	}
	w.change(func() { count(1) })
	return sync.OnceFunc(func() { w.change(func() { count(-1) }) })
}

// open needs the lock.
func (w *World) open(l link) bool { return w.cuts[l] == 0 && l.from.awake() && l.to.awake() }

// delay returns how long a step takes. It needs the lock.
func (w *World) delay(fate Fate, slowness time.Duration) time.Duration {
	d := w.latency/2 + time.Duration(w.luck.Int64N(int64(w.latency+slowness)))
	switch fate {
	case Late:
		return d + Lateness
	case Tardy:
		return d + time.Second/2
	default:
		return d
	}
}

// Host is a machine. Its name is also its address.
type Host struct {
	Name string

	world     *World
	disk      *disk.Memory
	process   *Process             // The latest.
	listeners map[string]*listener // By port.
	boots     int
	booted    time.Time
	kernel    *Host // Nil unless it is a container.

	// Each of these is a sum over the faults that are under way.
	off, paused, deluded, narrow int
	distance                     time.Duration
	slowNet, slowDisk, watchLags time.Duration
	skew                         time.Duration
	noNTP                        bool

	perByte time.Duration // A sum too.
	sendsTo time.Time     // When its link will have sent all that it has been given.
}

// NewHost adds a machine with an empty disk.
func (w *World) NewHost(name string) *Host {
	h := &Host{Name: name, world: w, disk: disk.NewMemory(), listeners: map[string]*listener{}, booted: time.Now()}
	w.change(func() { w.hosts[name] = h })
	return h
}

func (h *Host) String() string { return h.Name }

func (h *Host) awake() bool { return h.off == 0 && h.paused == 0 }

// Pause stops the host: nothing enters it, leaves it or reaches its disk. Its
// timers do run, so on waking it finds that they have all gone off.
func (h *Host) Pause() (resume func()) { return raise(h.world, &h.paused, 1) }

// Delude makes every renewal of the host's leases seem to succeed, without etcd
// hearing of it. To its holder, that is how a lease looks when the clock stands still.
func (h *Host) Delude() (undo func()) { return raise(h.world, &h.deluded, 1) }

// SlowNetwork delays each message to or from the host by up to d.
func (h *Host) SlowNetwork(d time.Duration) (undo func()) { return raise(h.world, &h.slowNet, d) }

// DelaySending makes all that the host sends arrive d late, its part of a handshake too.
func (h *Host) DelaySending(d time.Duration) (undo func()) { return raise(h.world, &h.distance, d) }

// LimitSending has all the host's connections share a link of so many bytes a second, which sends in order and drops nothing.
func (h *Host) LimitSending(rate int) (undo func()) {
	return raise(h.world, &h.perByte, time.Second/time.Duration(rate))
}

// LoseLargePackets holds up each message of over 1,500 bytes from the host for a day, and so all that follows on its connection.
func (h *Host) LoseLargePackets() (undo func()) { return raise(h.world, &h.narrow, 1) }

// SlowDisk delays each sync by up to d.
func (h *Host) SlowDisk(d time.Duration) (undo func()) { return raise(h.world, &h.slowDisk, d) }

// LagWatches makes the host hear of each change in etcd d late.
func (h *Host) LagWatches(d time.Duration) (undo func()) { return raise(h.world, &h.watchLags, d) }

// Disk returns the host's disk, to be damaged or copied.
func (h *Host) Disk() *disk.Memory {
	h.world.mu.Lock()
	defer h.world.mu.Unlock()
	return h.disk
}

// SwapDisk gives the host another disk, which its next process will find.
func (h *Host) SwapDisk(d *disk.Memory) { h.world.change(func() { h.disk = d }) }

// PowerOff kills the host's process and drops what its disk has not synced, or
// with luck only some of that. Nobody hears from the host until the power is back.
func (h *Host) PowerOff(luck *rand.Rand) (restore func()) {
	restore = raise(h.world, &h.off, 1)
	h.Kill()
	h.Disk().Crash(luck)
	h.reboot()
	return restore
}

// Kill is kill -9. From this moment nothing that the process's goroutines do has
// any effect, so they can be left to wind down. What it has sent still arrives.
func (h *Host) Kill() {
	h.world.change(func() {
		if p := h.process; p != nil {
			p.end()
			for _, c := range slices.Clone(p.conns) {
				c.close()
			}
		}
		for _, port := range slices.Sorted(maps.Keys(h.listeners)) {
			h.listeners[port].close()
		}
	})
}

// Process is one run of a program on a host. It is that program's rpc.Network.
type Process struct {
	host  *Host
	ctx   context.Context // Ends when the process does.
	end   context.CancelFunc
	conns []*conn // Those that are open.
}

// Start begins a process, in place of any that the host has.
func (h *Host) Start() *Process {
	h.Kill()
	p := &Process{host: h}
	p.ctx, p.end = context.WithCancel(h.world.ctx)
	h.world.change(func() { h.process = p })
	return p
}

// Dead is closed once the process has been killed.
func (p *Process) Dead() <-chan struct{} { return p.ctx.Done() }

// step returns the fate of a step, which is to be lost if the process does not
// live to take it.
func (p *Process) step(s Step) Fate {
	if p.ctx.Err() != nil {
		return Lose
	}
	if fate := p.host.world.decide(s); p.ctx.Err() == nil {
		return fate
	}
	return Lose
}
