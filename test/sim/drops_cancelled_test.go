package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/sim/world"
)

// The leader freezes as a drop is sent to it, and the caller's context ends. The limit is that of the promise check.
func TestBugADropOfRowsOutlastsItsContext(t *testing.T) {
	const after, limit = 100 * time.Millisecond, 2 * time.Second
	for _, how := range []string{"deadline", "cancellation"} {
		t.Run(how, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.must(st.admin.DropRows(st.within(serviceLimit), notes, tern.Prefix([]byte("c")))) // So the client knows the leader.
				frozen := st.lieInWait(0, step(nil, string(wire.DropRows), st.master.Host), func(world.Step) (world.Fate, func()) {
					return world.Proceed, st.master.Pause()
				})
				defer frozen.end()
				ctx, cancel := context.WithCancel(st.ctx)
				defer cancel()
				if time.AfterFunc(after, cancel); how == "deadline" {
					ctx = st.within(after)
				}
				began := time.Now()
				err := st.admin.DropRows(ctx, notes, tern.Prefix([]byte("b")))
				late := time.Since(began) - after
				if st.await(frozen); late > limit {
					t.Errorf("the drop returned %v after its context had ended: %v", late, err)
				}
			})
		})
	}
}

// slowDrop makes a drop of the first row wait in its server, behind a flush.
func (st *stage) slowDrop(by time.Duration) (end func()) {
	st.put("a", "old")
	hurry := st.slowSSTables(by)
	flushed := make(chan error)
	go func() { flushed <- st.admin.Flush(st.within(serviceLimit), notes) }()
	time.Sleep(100 * time.Millisecond)
	hurry()
	return func() { st.must(<-flushed) }
}

func TestASlowDropIsRenewedAndNotSentAgain(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		defer st.slowDrop(4 * time.Second)()
		began := time.Now()
		counts := st.count(func() { st.must(st.admin.DropRows(st.within(serviceLimit), notes, tern.Keys([]byte("a")))) })
		if took, orders := time.Since(began), counts["master > owner control.do"]; took < 3*time.Second || orders != 1 {
			t.Errorf("it took %v and %d orders", took, orders)
		}
		st.expect("a", "")
	})
}

// It has been renewed many times when its sender is cut off. Then it is cancelled, or its sender never says so.
func TestADropThatHasBeenRenewedEndsWithinASecond(t *testing.T) {
	for name, cancelled := range map[string]bool{"cancelled": true, "silent": false} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				other := st.waitingClient()
				defer other.Close()
				defer st.slowDrop(4300 * time.Millisecond)()
				ctx, cancel := context.WithCancel(st.ctx)
				defer cancel()
				ended := make(chan error, 1)
				go func() { ended <- other.DropRows(ctx, notes, tern.Keys([]byte("a"))) }()
				time.Sleep(3 * time.Second)
				defer st.Cut(st.clients[len(st.clients)-1:], hostsOf(st.master))()
				if cancelled {
					cancel()
				}
				time.Sleep(time.Second + time.Millisecond)
				if cancelled && len(ended) == 0 {
					t.Error("it has not returned")
				}
				st.put("a", "new")
				time.Sleep(2 * time.Second)
				st.expect("a", "new")
				cancel()
				st.requireUnknown(<-ended)
			})
		})
	}
}

// No renewal is in time, and each order takes longer than the first limit.
func TestADropEndsThoughItsRenewalsComeLate(t *testing.T) {
	for _, renewals := range []string{string(late.Renew), string(control.Renew)} {
		t.Run(renewals, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("a", "old")
				defer st.always(world.Late, func(s world.Step) bool { return s.What == renewals })()
				defer st.slowMessages(st.master, 3*time.Second, string(control.Do))()
				st.must(st.admin.DropRows(st.within(serviceLimit), notes, tern.Keys([]byte("a"))))
				st.expect("a", "")
			})
		})
	}
}

// cancelAfterPauses has a write's server pause for longer than an attempt lasts, so many times. Then it pauses again, and a write is cancelled.
func cancelAfterPauses(t *testing.T, pauses int) {
	onStage(t, patient(), func(st *stage) {
		for i := range pauses {
			st.put("a", "old")
			time.AfterFunc(time.Duration(i+1)*1500*time.Millisecond, st.owner.Pause())
			st.put("a", "old")
		}
		defer st.owner.Pause()()
		ctx, cancel := context.WithCancel(st.ctx)
		time.AfterFunc(100*time.Millisecond, cancel)
		began := time.Now()
		st.requireUnknown(st.admin.Table(notes).Apply(ctx, []byte("a"), note("new")))
		if late := time.Since(began) - 100*time.Millisecond; late > 2*time.Second {
			t.Errorf("the write returned %v after its context had ended", late)
		}
	})
}

func TestOnePauseOfAServerDoesNotMakeCancelledWritesWaitLonger(t *testing.T) { cancelAfterPauses(t, 1) }

func TestBugACancelledWriteWaitsLongerAfterAttemptsHaveRunOut(t *testing.T) { cancelAfterPauses(t, 2) }

// One write's attempts run out three times, which makes them last 15 s. Then the server is well again, until it loses power.
func TestBugAStallThatIsOverMakesCancelledWritesWait(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		client := st.stalledClient("stalled", 1500*time.Millisecond, 3*time.Second, 8*time.Second)
		defer client.Close()
		st.must(client.Table(notes).Apply(st.within(serviceLimit), []byte("a"), note("stalled")))
		defer st.owner.Pause()()
		st.requireReturnsSoon(client, "new", 300*time.Millisecond)
	})
}

// To the client this is a slow link, over which the write would never land if its attempts did not get longer.
func TestBugACancelledWriteWaitsLongerWhileAttemptsRunOut(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		client := st.through("slow client", func(n rpc.Network) rpc.Network { return overtaken{n, []byte("slow"), 3 * time.Second} })
		defer client.Close()
		st.must(client.Table(notes).Apply(st.within(serviceLimit), []byte("a"), note("old")))
		defer st.unasked()()
		resume := make(chan func(), 1)
		time.AfterFunc(6500*time.Millisecond, func() { resume <- st.owner.Pause() }) // The third attempt is on its way.
		defer func() { (<-resume)() }()
		st.requireReturnsSoon(client, "slow", 6600*time.Millisecond)
	})
}

// stalledClient returns one whose first frames with a mark in them are held up.
func (st *stage) stalledClient(mark string, delays ...time.Duration) *tern.Client {
	var sent atomic.Int64
	return st.through("stalled client", func(n rpc.Network) rpc.Network {
		return rewriting{n, func(frame []byte) []byte {
			if bytes.Contains(frame, []byte(mark)) {
				if i := int(sent.Add(1)) - 1; i < len(delays) {
					time.Sleep(delays[i])
				}
			}
			return frame
		}}
	})
}

// requireReturnsSoon makes a write that will get no answer, and cancels it.
func (st *stage) requireReturnsSoon(client *tern.Client, value string, after time.Duration) {
	ctx, cancel := context.WithCancel(st.ctx)
	time.AfterFunc(after, cancel)
	began := time.Now()
	st.requireUnknown(client.Table(notes).Apply(ctx, []byte("a"), note(value)))
	if late := time.Since(began) - after; late > 2*time.Second {
		st.t.Errorf("the write returned %v after its context had ended", late)
	}
}

// Every attempt of one change is held up on its way, while the same client's other writes to that server are answered at once.
func TestASlowChangeGetsThroughAmongPromptOnes(t *testing.T) {
	for name, change := range lateChanges {
		for _, delay := range []time.Duration{2 * time.Second, 9 * time.Second} {
			t.Run(fmt.Sprint(name, " ", delay), func(t *testing.T) {
				onStage(t, calm(), func(st *stage) {
					client := st.through("slow client", func(n rpc.Network) rpc.Network { return overtaken{n, []byte("held"), delay} })
					defer client.Close()
					table := client.Table(notes)
					st.must(table.Apply(st.within(serviceLimit), []byte("a0"), note("prompt")))
					// Each refusal is followed by a new reading, and a prompt write ends before that comes.
					defer st.Intercept(func(s world.Step) world.Fate {
						if s.Host == st.clients[len(st.clients)-1] && s.What == string(late.Ask) {
							time.Sleep(rand.N(100 * time.Millisecond))
						}
						return world.Proceed
					})()
					defer st.inBackground(func(ctx context.Context) {
						for ctx.Err() == nil {
							_ = table.Apply(ctx, []byte("a0"), note("prompt"))
							time.Sleep(20 * time.Millisecond)
						}
					})()
					st.must(change(st.within(5*delay), table))
				})
			})
		}
	}
}

// overtaken is a network that delays the frames with a mark in them, and lets the others pass those.
type overtaken struct {
	rpc.Network
	mark  []byte
	delay time.Duration
}

func (n overtaken) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := n.Network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return overtakenConn{c, n}, nil
}

type overtakenConn struct {
	net.Conn
	by overtaken
}

func (c overtakenConn) Write(frame []byte) (int, error) {
	if !bytes.Contains(frame, c.by.mark) {
		return c.Conn.Write(frame)
	}
	held := bytes.Clone(frame)
	time.AfterFunc(c.by.delay, func() { _, _ = c.Conn.Write(held) })
	return len(frame), nil
}

// Each change takes so long on its way that its deadline leaves no time to send it again. So it must learn from those before it.
func TestBugSlowChangesWithNearDeadlinesNeverGetThrough(t *testing.T) {
	for name, change := range lateChanges {
		for _, delay := range []time.Duration{2 * time.Second, 5 * time.Second} {
			t.Run(fmt.Sprint(name, " ", delay), func(t *testing.T) {
				onStage(t, calm(), func(st *stage) {
					client := st.through("slow client", func(n rpc.Network) rpc.Network { return overtaken{n, []byte("held"), delay} })
					defer client.Close()
					table := client.Table(notes)
					var err error
					for range 4 {
						st.must(table.Apply(st.within(serviceLimit), []byte("a0"), note("prompt")))
						if err = change(st.within(delay*3/2), table); err == nil {
							break
						}
					}
					st.must(err)
				})
			})
		}
	}
}

// B123. A change's attempts have run out three times, so the fourth lasts 15 s. That is held up too, and its sender is cut off.
// It gives up, or its connection breaks. Once it has returned, the change must not appear.
func TestBugAChangeThatHasStalledOftenIsWaitedOutForLong(t *testing.T) {
	changes := map[string]func(context.Context, *tern.Client) error{
		"stalled":   func(ctx context.Context, c *tern.Client) error { return put(ctx, c, "a", "stalled") },
		"drop-rows": func(ctx context.Context, c *tern.Client) error { return c.DropRows(ctx, notes, tern.All()) },
	}
	for mark, change := range changes {
		t.Run(mark, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("a", "old")
				var sent atomic.Int64
				var cutOff atomic.Bool
				fourth, release := make(chan struct{}), make(chan struct{})
				client := st.through("stalled client", func(n rpc.Network) rpc.Network {
					return withholding{n, func(frame []byte) (until <-chan struct{}) {
						if !bytes.Contains(frame, []byte(mark)) {
							if cutOff.Load() {
								return release
							}
							return nil
						}
						i := sent.Add(1) - 1
						if i == 3 {
							close(fourth)
						}
						if i >= 3 {
							return release
						}
						over := make(chan struct{})
						time.AfterFunc([]time.Duration{1500 * time.Millisecond, 3 * time.Second, 8 * time.Second}[i], func() { close(over) })
						return over
					}}
				})
				defer client.Close()
				ctx, cancel := context.WithCancel(st.ctx)
				defer cancel()
				ended := make(chan error, 1)
				go func() { ended <- change(ctx, client) }()
				<-fourth
				time.Sleep(3 * time.Second)
				cutOff.Store(true)
				cancel()
				began := time.Now()
				if st.requireUnknown(<-ended); time.Since(began) > 2*time.Second {
					t.Errorf("it returned %v after its context had ended", time.Since(began))
				}
				close(release)
				time.Sleep(5 * time.Second)
				st.expect("a", "old")
			})
		})
	}
}

// withholding is a network that keeps some frames back until a channel is closed, and delivers them even if their sender has hung up.
type withholding struct {
	rpc.Network
	until func(frame []byte) <-chan struct{}
}

func (n withholding) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := n.Network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return &withholdingConn{Conn: c, by: n}, nil
}

type withholdingConn struct {
	net.Conn
	by   withholding
	held atomic.Int64
}

func (c *withholdingConn) Write(frame []byte) (int, error) {
	until := c.by.until(frame)
	if until == nil {
		return c.Conn.Write(frame)
	}
	c.held.Add(1)
	go func(frame []byte) {
		<-until
		_, _ = c.Conn.Write(frame)
		c.held.Add(-1)
	}(bytes.Clone(frame))
	return len(frame), nil
}

func (c *withholdingConn) Close() error {
	if c.held.Load() > 0 {
		return c.SetReadDeadline(time.Now())
	}
	return c.Conn.Close()
}

// B123. Every request takes 3 s to arrive, so an attempt that is to land at all must outlast the sender's last word by that much.
func TestBugACancelledWriteWaitsLongOverAVerySlowLink(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		far := st.warmClient()
		defer far.Close()
		host := st.clients[len(st.clients)-1]
		defer host.SlowNetwork(3 * time.Second)()
		for range 3 {
			st.must(put(st.within(2*serviceLimit), far, "a", "old"))
		}
		ctx, cancel := context.WithCancel(st.ctx)
		defer cancel()
		cancelled := make(chan time.Time, 1)
		st.before(step(host, string(wire.Write), nil), func() func() {
			time.AfterFunc(15*time.Second, st.owner.Pause())
			time.AfterFunc(100*time.Millisecond, func() { cancel(); cancelled <- time.Now() })
			return func() {}
		})
		st.requireUnknown(far.Table(notes).Apply(ctx, []byte("a"), note("new")))
		if late := time.Since(<-cancelled); late > 2*time.Second {
			testkit.KnownBug(t, 123)("the write returned %v after its context had ended", late)
		}
	})
}

// B127. The write has no deadline, and must first cancel a drop in a tablet that nobody serves.
func TestBugAWriteAfterADropInDoubtIsRefusedForGoodInAnOutage(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		client, h := st.behindHolder("drop-rows")
		defer client.Close()
		ctx, table := st.within(serviceLimit), client.Table(notes)
		st.must(table.Apply(ctx, []byte("a"), note("old")))
		dropping, cancel := context.WithCancel(ctx)
		defer cancel()
		dropped := make(chan error, 1)
		go func() { dropped <- client.DropRows(dropping, notes, tern.All()) }()
		<-h.held
		defer h.release()
		for _, server := range []*node{st.owner, st.receiver, st.cataloger} {
			defer server.Pause()()
		}
		cancel()
		st.requireUnknown(<-dropped)
		began := time.Now()
		if err := table.Apply(context.WithoutCancel(ctx), []byte("a"), note("new")); !errors.Is(err, tern.ErrUnavailable) {
			st.t.Errorf("the error is not retryable: %v", err)
		}
		if took := time.Since(began); took > 70*time.Second {
			st.t.Errorf("the write gave up after %v, not after a minute", took)
		}
	})
}
