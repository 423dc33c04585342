package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// watchEvery is far above the time of a healthy call, so few are ever examined.
	watchEvery = time.Second
	// probeTimeout is how long a live node may take over a call that does no work.
	probeTimeout = time.Second
)

// watch breaks off a call to a node that has frozen or been cut off, which no
// socket reports. Silence alone does not tell such a node from a busy one, so
// after each second of it the watch asks whether the call is hopeless.
type watch struct {
	ctx    context.Context // For the call.
	cancel context.CancelFunc
	reason atomic.Pointer[error]      // Set if the watch has cancelled the call.
	timer  atomic.Pointer[time.Timer] // Nil while the caller is not waiting.
}

func newWatch(ctx context.Context) *watch {
	w := new(watch)
	w.ctx, w.cancel = context.WithCancel(ctx)
	return w
}

// judge returns a reason to give up a call that has been silent so long, or nil.
type judge func(ctx context.Context, silent time.Duration) error

// start begins a wait for the node.
func (w *watch) start(hopeless judge) {
	began, armed := time.Now(), make(chan struct{})
	var timer *time.Timer
	timer = time.AfterFunc(watchEvery, func() {
		<-armed
		reason := hopeless(w.ctx, time.Since(began))
		switch {
		case w.timer.Load() != timer:
		case reason != nil:
			w.reason.Store(&reason)
			w.cancel()
		default:
			timer.Reset(watchEvery)
		}
	})
	w.timer.Store(timer)
	close(armed)
}

// stop ends the wait, and adds to its error the reason for breaking it off.
func (w *watch) stop(err error) error {
	w.timer.Swap(nil).Stop()
	if reason := w.reason.Load(); reason != nil && errors.Is(err, context.Canceled) {
		return errs.New(errs.KindOf(err), "%w", *reason)
	}
	return err
}

func (w *watch) close() { w.cancel() }

// watched makes one call under a watch.
func watched[Request, Reply any](
	ctx context.Context, c *Client, addr string, method rpc.Method[Request, Reply], request *Request, hopeless judge,
) (*Reply, error) {
	w := newWatch(ctx)
	defer w.close()
	w.start(hopeless)
	c.directory.KeepUp(addr)
	reply, err := method.Call(w.ctx, c.pool, addr, request)
	return reply, w.stop(err)
}

// answers reports whether a node is alive. Unless it has just been heard, all who wait for it share one probe.
// If another process has taken its address, the calls to the former one are broken off.
func (c *Client) answers(addr string) bool {
	record, since := c.pool.Health(addr), time.Now().Add(-probeTimeout)
	if !record.Heard().After(since) {
		select {
		case <-c.probing.DoChan(addr, func() (any, error) { return nil, c.probe(addr) }):
		case <-time.After(probeTimeout):
		}
	}
	// A node that answers, but never quickly, may only be far away.
	state := record.State(time.Now())
	alive := state.Heard.After(since) || time.Since(state.Heard) < firstSilence && state.Heard.Sub(state.Quick) > firstSilence
	if c.pool.CutStale(addr); !alive {
		c.pool.CloseIdle(addr) // They may all lead to a machine that has gone, or through a firewall that has forgotten them.
		c.pool.Recheck(addr)
	}
	return alive
}

// probe outlasts those who wait for it. An answer that is too late for them speaks for the node when they try again.
func (c *Client) probe(addr string) error {
	ctx, cancel := context.WithTimeout(context.Background(), firstSilence)
	defer cancel()
	_, err := wire.Describe.Call(ctx, c.pool, addr, &wire.TableName{}) // Refused at once, and in few bytes.
	return err
}

// judgeWrite is slow to give up, since that leaves the outcome unknown: the
// server must both be deaf and have lost the row's tablet.
func (c *Client) judgeWrite(m *locate.Map, server *locate.Server, row []byte) judge {
	return func(ctx context.Context, silent time.Duration) error {
		if _, bounded := ctx.Deadline(); !bounded && silent >= timeout {
			return errs.New(errs.Unknown, "no answer from %s in %v", server.Addr, timeout)
		}
		if c.answers(server.Addr) {
			return nil
		}
		server.Doubt()
		if now, err := m.Find(ctx, locate.Place{Key: row}); err != nil || now.Server == server {
			return nil
		}
		return errs.New(errs.Unknown, "no answer from %s, whose tablets have gone to other servers", server.Addr)
	}
}

// blame tells the map what a failed call says about where a place is.
func blame(m *locate.Map, server *locate.Server, at locate.Place, err error) {
	switch errs.KindOf(err) {
	case errs.NotServing:
		if retryAfter(err) > 0 {
			m.DoubtSeldom(at, server)
		} else {
			m.Doubt(at, server)
		}
	case errs.Unreachable, errs.Unknown, errs.Fenced:
		server.Doubt()
	}
}
