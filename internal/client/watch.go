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

// answers reports whether a node is alive. All who wait for it share one probe.
// If another process has taken its address, the calls to the former one are broken off.
func (c *Client) answers(addr string) bool {
	alive, _, _ := c.probing.Do(addr, func() (any, error) {
		answered := make(chan bool, 1)
		go func() { answered <- c.probe(addr) }()
		select {
		case alive := <-answered:
			return alive, nil
		case <-time.After(probeTimeout):
			_, distant := c.distant.Load(addr)
			return distant, nil
		}
	})
	if c.pool.CutStale(addr); alive != true {
		c.pool.Recheck(addr) // The idle connections may all lead to a machine that has gone.
	}
	return alive == true
}

// probe outlasts those who wait for it. An answer that is too late for them speaks for the node when they try again.
func (c *Client) probe(addr string) (alive bool) {
	ctx, cancel := context.WithTimeout(context.Background(), firstSilence)
	defer cancel()
	began := time.Now()
	_, err := wire.Describe.Call(ctx, c.pool, addr, &wire.TableName{}) // Refused at once, and in few bytes.
	alive = err == nil || errs.KindOf(err).Refused() && !errs.Is(err, errs.Unreachable)
	if alive && time.Since(began) > probeTimeout {
		c.distant.Store(addr, began)
		time.AfterFunc(firstSilence, func() { c.distant.CompareAndDelete(addr, began) })
	}
	return alive
}

// judgeWrite is slow to give up, since that leaves the outcome unknown: the
// server must both be deaf and have lost the row's tablet.
func (c *Client) judgeWrite(m *locate.Map, server *locate.Server, row []byte) judge {
	return func(ctx context.Context, silent time.Duration) error {
		if _, bounded := ctx.Deadline(); !bounded && silent >= timeout {
			return errs.New(errs.Unknown, "no answer from %s in %v", server.Addr, timeout)
		}
		// In a crowd the probe waits its turn like any call.
		if before := server.Answers.Load(); c.answers(server.Addr) || server.Answers.Load() > before {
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
		m.Doubt(at, server)
	case errs.Unreachable, errs.Unknown, errs.Fenced:
		server.Doubt()
	}
}
