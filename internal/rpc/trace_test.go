package rpc

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/errs"
)

const (
	count  = Method[time.Duration, int64]("count") // Takes that long, and says how many have.
	recite = Stream[int]("recite")                 // Sends that many bytes.

	toNode, toCaller = 0, 1
	dialTime         = time.Millisecond
)

// farNode is on another host. Each way of each connection to it can be made to stand still.
type farNode struct {
	Network
	port    *port
	pool    *Pool
	counted atomic.Int64
	traces  atomic.Int64

	mu    sync.Mutex
	paths []*path // Guarded by mu.
}

type path struct {
	net.Conn
	thaws [2]atomic.Pointer[time.Time]
	gap   atomic.Int64 // The time between two packets.
}

func (*path) LocalAddr() net.Addr  { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }
func (*path) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 2)} }

func (p *path) stand(way int, d time.Duration) { p.thaws[way].Store(new(time.Now().Add(d))) }

func (p *path) carry(way int, from, to net.Conn) {
	packets := make(chan []byte, 1000)
	go func() {
		defer close(packets)
		for {
			packet := make([]byte, 1500)
			n, err := from.Read(packet)
			if err != nil {
				return
			}
			packets <- packet[:n]
		}
	}()
	for packet := range packets {
		if thaw := p.thaws[way].Load(); thaw != nil {
			time.Sleep(time.Until(*thaw))
		}
		time.Sleep(time.Duration(p.gap.Load()))
		_, _ = to.Write(packet)
	}
	_ = to.Close()
}

func (n *farNode) Dial(context.Context, string) (net.Conn, error) {
	time.Sleep(dialTime)
	caller, near := net.Pipe()
	far, node := net.Pipe()
	p := &path{Conn: caller}
	go p.carry(toNode, near, far)
	go p.carry(toCaller, far, near)
	go newSession(n.port, node).run(context.Background())
	n.mu.Lock()
	defer n.mu.Unlock()
	n.paths = append(n.paths, p)
	return p, nil
}

// newFarNode returns a node to which one connection lies idle.
func newFarNode(t *testing.T) (*farNode, *path) {
	n := new(farNode)
	s := &Server{Observe: func(method string, _ time.Duration, _ error) {
		if method == string(Trace) {
			n.traces.Add(1)
		}
	}}
	echo.Handle(s, func(_ context.Context, b *[]byte) (*[]byte, error) { return b, nil })
	count.Handle(s, func(_ context.Context, d *time.Duration) (*int64, error) {
		time.Sleep(*d)
		return new(n.counted.Add(1)), nil
	})
	recite.Handle(s, func(_ context.Context, size *int, peer *Peer) error {
		peer.SendLast(make([]byte, *size))
		return nil
	})
	n.port = newPort(s)
	n.pool = NewPool(n)
	t.Cleanup(func() {
		n.pool.Close()
		time.Sleep(time.Hour)
		for label := range n.port.records.Range {
			t.Errorf("the record %v outlasts its connection", label)
		}
	})
	if _, err := echo.Call(t.Context(), n.pool, "node", new([]byte)); err != nil {
		t.Fatal(err)
	}
	return n, n.paths[0]
}

// amidOthers makes a call while others go on, and returns how long it took.
func (n *farNode) amidOthers(t *testing.T, call func()) time.Duration {
	var done atomic.Bool
	var others sync.WaitGroup
	defer others.Wait()
	defer done.Store(true)
	others.Go(func() {
		for time.Sleep(time.Millisecond); !done.Load(); time.Sleep(7 * time.Millisecond) {
			if _, err := echo.Call(t.Context(), n.pool, "node", new([]byte)); err != nil {
				t.Error(err)
			}
		}
	})
	began := time.Now()
	call()
	return time.Since(began)
}

func TestACallThatStandsStillIsBrokenOff(t *testing.T) {
	const stand = 3 * time.Second
	for name, c := range map[string]struct {
		way             int
		work, want      time.Duration
		untraced, waits bool
	}{
		"it has not come":        {way: toNode, want: traceEvery},
		"it was answered":        {way: toCaller, want: traceEvery},
		"it was answered later":  {way: toCaller, work: traceEvery + 1, want: 2 * traceEvery},
		"it is still being done": {way: toCaller, work: 2 * stand, want: 2 * stand, waits: true},
		"it would rather wait":   {way: toNode, untraced: true, want: stand, waits: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			n, path := newFarNode(t)
			path.stand(c.way, stand)
			ctx := t.Context()
			if c.untraced {
				ctx = Untraced(ctx)
			}
			took := n.amidOthers(t, func() {
				if _, err := count.Call(ctx, n.pool, "node", &c.work); c.waits && err != nil || !c.waits && !errs.Is(err, errs.Unknown) {
					t.Errorf("%s: got %v", name, err)
				}
			})
			if time.Sleep(2 * stand); took != c.want || n.traces.Load() > maxTraces {
				t.Errorf("%s: it took %v and %d traces", name, took, n.traces.Load())
			}
		})
	}
}

func TestOneConnectionThatWorksServesTheTracesOfMany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, _ := newFarNode(t)
		var calls sync.WaitGroup
		for range 2 { // The first round makes the connections.
			calls.Wait()
			for range maxDials {
				calls.Go(func() { _, _ = count.Call(t.Context(), n.pool, "node", new(10*dialTime)) })
			}
		}
		time.Sleep(5 * dialTime)
		n.mu.Lock()
		for _, p := range n.paths {
			p.stand(toCaller, time.Minute)
		}
		n.mu.Unlock()
		time.Sleep(traceEvery)
		_, _ = echo.Call(t.Context(), n.pool, "node", new([]byte))
		began := time.Now()
		if calls.Wait(); time.Since(began) > 0 {
			t.Errorf("the answers took another %v", time.Since(began))
		}
	})
}

func TestASpareConnectionCanBeTracedFromItsFirstCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, _ := newFarNode(t)
		var calls sync.WaitGroup
		for range 2 { // The second dials, and then takes the first's connection.
			calls.Go(func() { _, _ = count.Call(t.Context(), n.pool, "node", new(dialTime/4)) })
		}
		calls.Wait()
		time.Sleep(2 * dialTime)
		n.mu.Lock()
		n.paths[1].stand(toNode, time.Minute)
		n.mu.Unlock()
		n.amidOthers(t, func() {
			if _, err := count.Call(t.Context(), n.pool, "node", new(time.Duration)); !errs.Is(err, errs.Unknown) {
				t.Errorf("got %v", err)
			}
		})
	})
}

func TestAStreamIsGivenUpIfItStandsStillAndNotIfItIsSlow(t *testing.T) {
	for _, stands := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			n, path := newFarNode(t)
			if path.gap.Store(int64(traceEvery / 3)); stands {
				path.stand(toCaller, time.Minute)
			}
			n.amidOthers(t, func() {
				call, err := recite.Open(t.Context(), n.pool, "node", new(100_000))
				if err != nil {
					t.Fatal(err)
				}
				defer call.Close()
				if got, err := call.Recv(); stands != errs.Is(err, errs.Unknown) || !stands && len(got) != 100_000 {
					t.Errorf("stands: %v; got %d bytes, and %v", stands, len(got), err)
				}
			})
		})
	}
}

func TestANodeThatAnswersNobodyIsNotAskedMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, _ := newFarNode(t)
		var calls sync.WaitGroup
		for range 2 {
			calls.Go(func() { _, _ = count.Call(t.Context(), n.pool, "node", new(time.Millisecond)) })
		}
		calls.Wait()
		time.Sleep(2 * dialTime)
		_, _ = count.Call(t.Context(), n.pool, "node", new(2*time.Second)) // The other connection lies idle.
		if n.traces.Load() > 0 || len(n.paths) != 2 {
			t.Errorf("there were %d traces, and %d connections", n.traces.Load(), len(n.paths))
		}
	})
}
