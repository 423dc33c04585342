package once

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
)

// The model is some writers that add one to counters, two addresses, and a network that does its worst.
// The guards, the memories, the terms and the writers' rule are the product's.

// counter is one entry. It must be added to at most once.
type counter struct {
	tablet   int
	added    int
	returned bool // Its writer's call has.
	told     Step // Finish, Rename or Unknown.
}

type request struct {
	late.Carrier
	counters []*counter
}

// process is one life of a server.
type process struct {
	guard   *late.Guard
	memory  *Memory
	write   func(context.Context, *request) (*wire.WriteReply, error)
	arrived uint64
	dead    bool
	failed  bool // Its log has.
}

type world struct {
	t       *testing.T
	limits  limits
	calm    bool // No process restarts, no log fails and no outcome is forgotten early.
	running sync.WaitGroup

	mu       sync.Mutex // Guards the fields below, and those of counters and processes. It stands for the commit lock too.
	luck     *rand.Rand
	at       [2]*process
	ownerOf  [3]int
	counters []*counter
	seen     map[string]int
}

func (w *world) n(n int) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.luck.IntN(n)
}

func (w *world) note(what string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.seen[what]++
}

// delay is mostly short, but may outlast any terms.
func (w *world) delay() time.Duration {
	scales := []time.Duration{time.Millisecond, time.Millisecond, time.Millisecond, time.Millisecond, 300 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second}
	if !w.calm && w.n(40) == 0 {
		return time.Duration(w.n(int(3 * KeptFor)))
	}
	return time.Duration(w.n(int(scales[w.n(len(scales))])))
}

func (w *world) start(addr int) {
	p := &process{guard: late.NewGuard(new(rpc.Server), func(ids.Incarnation) bool { return true })}
	p.memory = NewMemory(p.guard)
	p.memory.limits = w.limits
	p.write = Handler(p.memory, func(ctx context.Context, r *request) (*wire.WriteReply, error) { return w.work(ctx, addr, p, r) })
	w.mu.Lock()
	defer w.mu.Unlock()
	if old := w.at[addr]; old != nil {
		old.dead = true
	}
	w.at[addr] = p
}

// work commits each entry by itself, as a server does with locked rows, so the terms may end or be revived between two.
func (w *world) work(ctx context.Context, addr int, p *process, r *request) (*wire.WriteReply, error) {
	received, err := p.guard.Receive(ctx, r.Validity)
	if err != nil {
		return nil, err
	}
	defer received()
	reply := new(wire.WriteReply)
	for i, c := range r.counters {
		time.Sleep(w.delay() / 4)
		if err := w.commit(addr, p, r.Validity, c); err != nil {
			reply.Failures = append(reply.Failures, wire.Failure{Entries: []int{i}, Error: errs.From(err)})
		}
	}
	time.Sleep(w.delay() / 4)
	w.mu.Lock()
	defer w.mu.Unlock()
	if p.failed {
		return nil, errs.New(errs.Unknown, "the log has failed")
	}
	if n := len(reply.Failures); n > 0 && n < len(r.counters) {
		w.seen["an attempt was applied in part"]++
	}
	return reply, nil
}

func (w *world) commit(addr int, p *process, terms *late.Validity, c *counter) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if p.dead || w.ownerOf[c.tablet] != addr {
		return errs.New(errs.NotServing, "it has moved")
	}
	if err := p.guard.Check(terms, p.arrived); err != nil {
		return err
	}
	if terms.Lapses != 0 && p.guard.Elapsed() > terms.Lapses {
		w.seen["a confirmed attempt was applied"]++
	}
	if c.added++; c.added > 1 {
		w.t.Error("an entry was applied twice")
	}
	if c.returned {
		w.t.Error("an entry was applied after its call had returned")
	}
	return nil
}

// call takes a message to whatever process has the address when it arrives, and brings the answer back. If either is lost or held up,
// the sender hears only that there is no answer, and may do so before the message arrives. Some hop may also decline the message.
func call[Reply any](w *world, addr int, handle func(*process) (*Reply, error)) (*Reply, error) {
	type result struct {
		reply *Reply
		err   error
	}
	answered, fate := make(chan result, 1), w.n(10)
	w.running.Go(func() {
		time.Sleep(w.delay())
		if fate == 0 {
			answered <- result{nil, errs.New([]errs.Kind{errs.Busy, errs.Unreachable, errs.Denied}[w.n(3)], "not passed on")}
			return
		}
		w.mu.Lock()
		p := w.at[addr]
		if w.mu.Unlock(); fate == 1 {
			return
		}
		reply, err := handle(p)
		w.mu.Lock()
		dead := p.dead
		if w.mu.Unlock(); !dead && fate > 3 {
			time.Sleep(w.delay())
			answered <- result{reply, err}
		}
	})
	select {
	case r := <-answered:
		return r.reply, r.err
	case <-time.After(4 * w.delay()):
		return nil, errs.New(errs.Unknown, "no answer")
	}
}

type heard struct {
	copy  bool
	reply *wire.WriteReply
	err   error
}

// send is any sender that keeps to Copies. Within that it sends copies and questions at random.
func (w *world) send(ctx context.Context, addr int, r *request) (Step, *wire.WriteReply) {
	var copies Copies
	var reply *wire.WriteReply
	answers, over := make(chan heard), make(chan struct{})
	defer close(over)
	var voided atomic.Bool
	ask := func(whole, void bool) {
		voided.CompareAndSwap(false, void)
		if whole {
			copies.Sent()
		}
		w.running.Go(func() {
			h := heard{copy: whole}
			h.reply, h.err = call(w, addr, func(p *process) (*wire.WriteReply, error) {
				ctx, cancel := context.WithTimeout(context.Background(), 8*w.delay())
				defer cancel()
				if whole {
					return p.write(ctx, r)
				}
				done, err := p.memory.Ask(ctx, r.Validity.BootID, r.Validity.Name, void)
				if err != nil && err.Error() == errVoid.Message && !voided.Load() && p.guard.Elapsed() < r.Validity.Name.Until {
					w.t.Error("a harmless question has voided an attempt")
				}
				return ReplyOf[wire.WriteReply](done, err)
			})
			select {
			case answers <- h:
			case <-over:
			}
		})
	}
	ask(true, false)
	for {
		select {
		case h := <-answers:
			a := AnswerOf(h.err)
			if h.copy {
				copies.Heard(a)
			} else {
				copies.Told(a)
			}
			if a == Applied {
				reply = h.reply
			}
			if a == Declined && h.copy && copies.lost {
				w.note("a copy was declined after another was lost")
			}
			if h.err != nil {
				w.note(h.err.Error())
			}
		case <-time.After(10*time.Millisecond + 4*w.delay()):
			if kind := w.n(16); kind < 8 {
				ask(kind < 5, kind == 5)
			}
		case <-ctx.Done():
			return Unknown, nil
		}
		switch step := copies.Next(); step {
		case Wait:
		case Repeat:
			ask(w.n(4) > 0, false)
		default:
			return step, reply
		}
	}
}

// attempt gives some counters a name, and returns those that may have another.
func (w *world) attempt(ctx context.Context, s *late.Sender, change *late.Change, addr int, counters []*counter) (again []*counter) {
	sample, err := s.Read(func() (*late.ClockSample, error) {
		return call(w, addr, func(p *process) (*late.ClockSample, error) { return new(p.guard.Read()), nil })
	})
	if err != nil || ctx.Err() != nil {
		return counters
	}
	a, err := s.Begin(sample, w.n(3)/2*(64<<20), late.Caller{Context: ctx, Change: change}) // A large one lapses unless it is confirmed.
	if err != nil {
		return counters
	}
	end := a.KeepConfirming(ctx, func(_ context.Context, terms *late.Validity) (*late.ClockSample, error) {
		return call(w, addr, func(p *process) (*late.ClockSample, error) { p.guard.Confirm(terms); return new(p.guard.Read()), nil })
	})
	step, reply := w.send(ctx, addr, &request{late.Carrier{Validity: &a.Validity}, counters})
	end()
	switch step {
	case Rename:
		a.End(errVoid)
		return counters
	case Unknown:
		if w.calm && ctx.Err() == nil && w.at[addr].guard.Elapsed() < a.Name.Until+KeptFor {
			w.t.Error("an outcome is unknown, though its owner lives and has room")
		}
		unknown := errs.New(errs.Unknown, "nobody can tell")
		a.End(unknown)
		a.Outlast(ctx, unknown, func(_ context.Context, terms *late.Validity) error {
			_, err := call(w, addr, func(p *process) (*rpc.None, error) {
				return nil, p.guard.Cancel(context.Background(), terms.BootID, terms.Name)
			})
			return err
		})
	default:
		a.End(nil)
		for _, f := range reply.Failures {
			again = append(again, counters[f.Entries[0]])
		}
	}
	w.tell(slices.DeleteFunc(slices.Clone(counters), func(c *counter) bool { return slices.Contains(again, c) }), step)
	return again
}

func (w *world) tell(counters []*counter, step Step) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, c := range counters {
		c.returned, c.told = true, step
		w.counters = append(w.counters, c)
	}
}

func (w *world) writer() {
	var senders [len(w.at)]late.Sender
	for range 8 {
		ctx, giveUp := context.WithCancel(context.Background())
		limit := time.AfterFunc([]time.Duration{w.delay(), time.Minute, time.Minute}[w.n(3)], giveUp)
		counters, tablet, change := make([]*counter, 1+w.n(3)), w.n(len(w.ownerOf)), new(late.Change)
		for i := range counters {
			counters[i] = &counter{tablet: tablet}
		}
		for len(counters) > 0 && ctx.Err() == nil {
			w.mu.Lock()
			addr := w.ownerOf[tablet]
			w.mu.Unlock()
			counters = w.attempt(ctx, &senders[addr], change, addr, counters)
		}
		w.tell(counters, Rename)
		limit.Stop()
		giveUp()
	}
}

func (w *world) faults(ctx context.Context) {
	for backoff.Sleep(ctx, time.Duration(w.n(int(6*time.Second)))) == nil {
		addr, tablet, kind := w.n(len(w.at)), w.n(len(w.ownerOf)), w.n(4)
		w.mu.Lock()
		p := w.at[addr]
		if kind < 2 || w.calm {
			w.ownerOf[tablet], p.arrived = addr, p.guard.Arrive()
		} else if kind == 2 {
			p.failed = true
		}
		if w.mu.Unlock(); kind >= 2 && !w.calm {
			time.Sleep(w.delay())
			w.start(addr)
		}
	}
}

func TestANameIsAppliedAtMostOnceAndItsSenderIsToldTheTruth(t *testing.T) {
	seen, seeds := map[string]int{}, testkit.Rand(t)
	for trial := 0; trial < 150 && !t.Failed(); trial++ {
		luck := rand.New(rand.NewPCG(seeds.Uint64(), 0))
		synctest.Test(t, func(t *testing.T) {
			w := &world{t: t, luck: luck, seen: seen, limits: defaultLimits, calm: trial%3 == 0}
			if trial%3 == 1 {
				w.limits = limits{ended: luck.IntN(3) * pageBytes, token: (1 + luck.IntN(6)) * pageBytes, all: 1 << 30}
			}
			w.start(0)
			w.start(1)
			ctx, stop := context.WithCancel(t.Context())
			w.running.Go(func() { w.faults(ctx) })
			var writers sync.WaitGroup
			for range 6 {
				writers.Go(w.writer)
			}
			writers.Wait()
			stop()
			time.Sleep(time.Hour) // For all that is still on its way.
			w.running.Wait()
			w.check()
		})
	}
	for _, what := range []string{
		"an attempt was applied in part", "a confirmed attempt was applied", "a copy was declined after another was lost", "the log has failed",
		errOtherProcess.Message, errTooOld.Message, errFull.Message, errUnderWay.Message, errNotCome.Message, errVoid.Message,
		"applied", "refused", "unknown, and applied", "unknown, and not applied",
	} {
		if t.Logf("%6d %s", seen[what], what); seen[what] == 0 && !t.Failed() {
			t.Errorf("no trial saw this: %s", what)
		}
	}
}

func (w *world) check() {
	for _, c := range w.counters {
		switch {
		case c.told == Finish && c.added != 1:
			w.t.Errorf("an acknowledged entry was applied %d times", c.added)
		case c.told == Rename && c.added != 0:
			w.t.Error("a refused entry was applied")
		case c.told == Unknown:
			w.seen[[]string{"unknown, and not applied", "unknown, and applied"}[min(c.added, 1)]]++
		default:
			w.seen[[]string{"refused", "applied"}[c.added]]++
		}
	}
}
