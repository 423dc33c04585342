package workclass

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
)

const (
	// reserveShare of the cores is kept idle while there is interactive work.
	reserveShare = 0.15
	// However busy the machine is, bulk work gets leastShare of the cores, or leastCores if that is more.
	leastShare = 1.0 / 32
	leastCores = 0.25
	// awaitedShare takes the place of leastShare while tablets are out of service until some bulk work ends.
	awaitedShare = 0.25
	// Meanwhile, other bulk work rests for so many times as long as it works.
	asideRest = 16
	// headroomShare of the cores is the most by which the budget exceeds what is used. Scans go from server to server, so each has them in bursts.
	headroomShare = 0.125
	// gain is the part of the spare cores that one adjustment takes. Other processes of the machine see the same ones.
	gain = 0.4
	// adjustEvery is five of the ticks in which Linux counts idle time.
	adjustEvery = 50 * time.Millisecond
	// After quietAfter with no interactive work, bulk work takes all that it can get.
	quietAfter = time.Second
	// maxCharge bounds what a stint costs. A longer one has mostly waited, for storage, for a core or for its caller.
	maxCharge = 2 * time.Millisecond
	// maxCredit is how much unused time tasks may make up for. A sleep may last a millisecond too long.
	maxCredit = 2 * time.Millisecond
	// maxWait bounds the wait for one turn, so that no crowd of tasks makes a call time out.
	maxWait = 200 * time.Millisecond
)

// Machine is the cores that a process may use.
type Machine interface {
	// Cores returns their number.
	Cores() float64
	// Idle returns how many have been idle, on average, since the last call. Calls do not overlap.
	Idle() float64
	// Yield lets the threads that wait for the caller's core go first.
	Yield()
	// Poll lets the goroutines go first that are ready, or whose messages have come.
	Poll()
	// Working is told of each request and each stint. Work that is urgent needs all the cores at once.
	Working(urgent bool)
	// SetServers is told how many table servers the cluster has.
	SetServers(n int)
}

// Scheduler paces the bulk work of one process. It is safe for concurrent use, and has no goroutine or timer of its own.
// A nil scheduler holds nothing back.
type Scheduler struct {
	machine    Machine
	began      time.Time
	busyUntil  atomic.Int64 // Since began: about quietAfter later than the last interactive work.
	awaited    atomic.Int32 // Calls of Expedite that are in force.
	asideUntil atomic.Int64 // Since began: a little after the last awaited stint, so a recovery that is stuck holds nothing back.
	waited     atomic.Int64 // By all tasks, in nanoseconds.

	mu       sync.Mutex    // Guards the fields below.
	budget   float64       // In cores. It may be infinite.
	next     time.Time     // When the stints so far are paid for.
	charged  time.Duration // Since adjusted.
	adjusted time.Time
}

// NewScheduler returns nil if machine is nil.
func NewScheduler(machine Machine) *Scheduler {
	if machine == nil {
		return nil
	}
	return &Scheduler{machine: machine, began: time.Now()}
}

// NoteInteractive records that there is interactive work to make way for.
func (s *Scheduler) NoteInteractive() {
	if s == nil {
		return
	}
	s.machine.Working(false)
	// Every request comes here, so most only read.
	if until := int64(time.Since(s.began) + quietAfter); until-s.busyUntil.Load() > int64(adjustEvery) {
		s.busyUntil.Store(until)
	}
}

// NoteWork is for work that is not paced, and that bulk work need not make way for. The process may need more cores for it.
func (s *Scheduler) NoteWork() {
	if s != nil {
		s.machine.Working(false)
	}
}

// NoteLongWork comes before milliseconds of work that cannot give way. Requests then have other processors meanwhile.
func (s *Scheduler) NoteLongWork() {
	if s != nil {
		s.machine.Working(true)
	}
}

// Poll is that of the machine.
func (s *Scheduler) Poll() {
	if s != nil {
		s.machine.Poll()
	}
}

// GiveWay lets requests go first while the process does with one processor: see UseOneProcessor. A loop that may take a millisecond calls it
// every few hundred microseconds, with no mutex held. With all processors, requests take the others, and the loop may be what they wait for.
func (s *Scheduler) GiveWay() {
	if allCores.Load() > 0 {
		s.Poll()
	}
}

// SetServers says how many table servers the cluster has. Among many, a lightly loaded one does without some cores.
func (s *Scheduler) SetServers(n int) {
	if s != nil {
		s.machine.SetServers(n)
	}
}

// Expedite raises the least that bulk work gets, and has other tasks stand aside for those of BeginAwaited, until end is called.
func (s *Scheduler) Expedite() (end func()) {
	if s == nil {
		return func() {}
	}
	s.machine.Working(true)
	s.awaited.Add(1)
	return func() { s.awaited.Add(-1) }
}

// Waited returns for how long bulk work has been held back, summed over its tasks.
func (s *Scheduler) Waited() time.Duration {
	if s == nil {
		return 0
	}
	return time.Duration(s.waited.Load())
}

// Charge counts so much of a core's time as bulk work, and waits for the caller's next turn, or until ctx ends.
func (s *Scheduler) Charge(ctx context.Context, cost time.Duration) {
	if s != nil {
		s.charge(ctx, cost, maxCredit)
	}
}

// charge returns how long it should have taken. On full cores it takes as long as all others do.
func (s *Scheduler) charge(ctx context.Context, cost, credit time.Duration) (wait time.Duration) {
	s.machine.Working(false)
	if wait = s.book(cost, credit); wait <= 0 {
		s.machine.Poll()
		s.machine.Yield()
		return 0
	}
	s.waited.Add(int64(wait))
	_ = backoff.Sleep(ctx, wait) // The caller's own work notices the end of ctx.
	return wait
}

// Book is Charge for a caller that does its own waiting. The result is not positive if it need not wait.
func (s *Scheduler) Book(cost time.Duration) (wait time.Duration) {
	if s == nil {
		return 0
	}
	return s.book(cost, maxCredit)
}

func (s *Scheduler) book(cost, credit time.Duration) (wait time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if now.Sub(s.adjusted) >= adjustEvery {
		s.adjust(now)
	}
	s.charged += cost
	wait = min(max(s.next.Sub(now), -credit)+time.Duration(float64(cost)/s.budget), maxWait)
	s.next = now.Add(wait)
	return wait
}

// adjust changes the budget by a part of the cores that were idle beyond the reserve, or short of it.
// So it does not matter that a stint's length is only roughly its cost.
func (s *Scheduler) adjust(now time.Time) {
	cores, used := s.machine.Cores(), s.charged.Seconds()/now.Sub(s.adjusted).Seconds()
	least := max(leastShare*cores, leastCores)
	if s.awaited.Load() > 0 {
		least = max(awaitedShare*cores, 1)
	}
	idle := s.machine.Idle()
	s.budget = max(min(s.budget+gain*(idle-reserveShare*cores), used+headroomShare*cores), least)
	if now.Sub(s.began) >= time.Duration(s.busyUntil.Load()) {
		s.budget = math.Inf(1)
	}
	s.charged, s.adjusted = 0, now
}

// Task is bulk work that one goroutine does. It needs no end.
type Task struct {
	scheduler *Scheduler
	ctx       context.Context
	began     time.Time // The present stint.
	awaited   bool
	// owed lengthens an awaited task's stint by as much as its turn was late. Otherwise an overload, in which every turn is, would starve it.
	owed time.Duration
}

// Begin returns a task whose waits end with ctx. Its first stint begins at once.
func (s *Scheduler) Begin(ctx context.Context) Task {
	return Task{scheduler: s, ctx: ctx, began: time.Now()}
}

// BeginAwaited is Begin for the work that Expedite was called for.
func (s *Scheduler) BeginAwaited(ctx context.Context) Task {
	t := s.Begin(ctx)
	t.awaited = true
	return t
}

// Yield waits for the task's next turn, if its stint is over, and returns how long that took.
// Call it every few hundred microseconds, with no mutex held.
func (t *Task) Yield() (waited time.Duration) {
	if t.scheduler == nil {
		return 0
	}
	stint := time.Since(t.began)
	if stint < Bulk.Stint()+t.owed {
		return 0
	}
	s, cost := t.scheduler, min(stint, maxCharge+t.owed)
	if now := time.Since(s.began); t.awaited {
		s.asideUntil.Store(int64(now + maxWait))
	} else if now < time.Duration(s.asideUntil.Load()) {
		s.waited.Add(int64(asideRest * cost))
		_ = backoff.Sleep(t.ctx, asideRest*cost) // As in Charge.
	}
	due := s.charge(t.ctx, cost, maxCredit+t.owed)
	ended := t.began.Add(stint)
	t.Resume()
	if waited, t.owed = t.began.Sub(ended), 0; t.awaited && waited-due > maxCredit {
		t.owed = min(waited-due, maxWait)
	}
	return waited
}

// Resume begins a new stint, after a time that is not to be charged.
func (t *Task) Resume() { t.began = time.Now() }
