package secure

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/access"
	"github.com/terntables/tern/internal/rpc/certs"
)

const echo = rpc.Stream[int]("echo")

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newFolder(t testing.TB) *certs.Folder {
	return must(certs.Open(must(certs.Issue(t.TempDir(), []string{"machine"}, 1)), slog.New(slog.DiscardHandler)))
}

type open struct{}

func (open) OfNode() error { return nil }

func (open) Caller() access.Caller { return access.Caller{} }

func (open) Admitted() bool { return true }

func (open) Authorize(ctx context.Context, _ string, _ any) (context.Context, error) { return ctx, nil }

func admit(_ context.Context, state *tls.ConnectionState, token string) (rpc.Guarded, error) {
	if token != "good" && len(state.VerifiedChains) == 0 {
		return nil, errs.New(errs.Unauthenticated, "no: %s", strings.Repeat("o", 300))
	}
	return open{}, nil
}

// answer starts a server that answers with so many bytes of payload, in two parts.
func answer(t testing.TB, config *tls.Config, payload []byte) (addr string, stop func()) {
	var s rpc.Server
	echo.Handle(&s, func(_ context.Context, n *int, peer *rpc.Peer) error {
		return peer.Send(payload[:*n/3], payload[*n/3:*n], nil)
	})
	l := must(net.Listen("tcp", testkit.Addr(t)))
	if config != nil {
		l = Listen(l, config, admit)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	serving.Go(func() { s.Serve(ctx, l) })
	t.Cleanup(serving.Wait)
	return l.Addr().String(), func() { cancel(); serving.Wait() }
}

func ask(ctx context.Context, pool *rpc.Pool, addr string, want []byte) error {
	call, err := echo.Open(ctx, pool, addr, new(len(want)))
	if err != nil {
		return err
	}
	defer call.Close()
	if got, err := call.Recv(); err != nil {
		return err
	} else if !bytes.Equal(got, want) {
		return fmt.Errorf("got %d bytes that are not the %d that were sent", len(got), len(want))
	}
	if _, err := call.Recv(); err != io.EOF {
		return fmt.Errorf("the call ended with %w", err)
	}
	return nil
}

func poolOf(t testing.TB, c Credentials) *rpc.Pool {
	pool := rpc.NewPool(c.Over(rpc.TCP{}))
	t.Cleanup(pool.Close)
	return pool
}

func TestMessagesOfEverySizeArriveWhole(t *testing.T) {
	f, payload := newFolder(t), make([]byte, 4<<20+1)
	_, _ = rand.Read(payload)
	addr, _ := answer(t, f.Node(), payload)
	pool := poolOf(t, Credentials{TLS: f.Node()})
	for power := 2; power < len(payload); power *= 2 {
		for _, n := range []int{power - 1, power, power + 1, power / 4 * 3} {
			if err := ask(t.Context(), pool, addr, payload[:n]); err != nil {
				t.Fatalf("%d bytes: %v", n, err)
			}
		}
	}
}

func TestWhoIsTurnedAwayIsRefusedAndToldWhy(t *testing.T) {
	f, other := newFolder(t), newFolder(t)
	addr, _ := answer(t, f.Node(), nil)
	plain, _ := answer(t, nil, nil)
	forged, misnamed := other.Node(), f.Node()
	forged.RootCAs, misnamed.ServerName = f.Node().RootCAs, "elsewhere"
	for name, c := range map[string]struct {
		Credentials
		addr, says string
		kind       errs.Kind
	}{
		"no token":              {Credentials{TLS: f.Anonymous()}, addr, "no: o", errs.Unauthenticated},
		"a vast token":          {Credentials{f.Anonymous(), strings.Repeat("x", 256)}, addr, "cannot be one", errs.Unauthenticated},
		"no TLS":                {Credentials{Token: "good"}, addr, "only TLS", errs.Unauthenticated},
		"a forged certificate":  {Credentials{TLS: forged}, addr, "", errs.Unreachable},
		"another cluster's":     {Credentials{other.Anonymous(), "good"}, addr, "same authority", errs.Unreachable},
		"another machine's":     {Credentials{misnamed, "good"}, addr, "elsewhere", errs.Unreachable},
		"a node that is not it": {Credentials{f.Anonymous(), "good"}, plain, "--certs", errs.Unreachable},
	} {
		if err := ask(t.Context(), poolOf(t, c.Credentials), c.addr, nil); !errs.Is(err, c.kind) || !strings.Contains(err.Error(), c.says) {
			t.Errorf("%s: got %v of kind %d", name, err, errs.KindOf(err))
		}
	}
}

func TestACallToANodeThatHasGoneIsStillAPlainRefusal(t *testing.T) {
	f := newFolder(t)
	addr, stop := answer(t, f.Node(), nil)
	pool := poolOf(t, Credentials{f.Anonymous(), "good"})
	if err := ask(t.Context(), pool, addr, nil); err != nil {
		t.Fatal(err)
	}
	stop()
	time.Sleep(100 * time.Millisecond) // For the kernel to deliver the news.
	if err := ask(t.Context(), pool, addr, nil); !errs.Is(err, errs.Unreachable) {
		t.Errorf("got %v", err)
	}
}

// FuzzGreeting sends any bytes to a node, before the handshake or after it.
func FuzzGreeting(f *testing.F) {
	folder := newFolder(f)
	for _, seed := range []string{"", "\x04good", "\x04goo", "\x00", "\xffgood", "\x16\x03\x01\xff\xff", "GET / HTTP/1.1\r\n\r\n"} {
		f.Add([]byte(seed), true)
		f.Add([]byte(seed), false)
	}
	f.Fuzz(func(t *testing.T, data []byte, shakes bool) {
		caller, socket := net.Pipe()
		node := &accepted{conn: newConn(socket, tls.Server, tuned(folder.Node())), admit: admit}
		defer func() { _ = node.Close() }()
		go func() {
			defer func() { _ = caller.Close() }()
			out := caller
			if config := tuned(folder.Anonymous()); shakes {
				config.ServerName = "machine"
				out = tls.Client(caller, config)
			}
			go func() { _, _ = io.Copy(io.Discard, out) }()
			_, _ = out.Write(data)
		}()
		got, _ := io.ReadAll(node)
		if rest, good := bytes.CutPrefix(data, []byte("\x04good")); (len(got) > 0 || node.Guarded != nil) && (!good || !shakes || !bytes.HasPrefix(rest, got)) {
			t.Fatalf("let in, with %q", got)
		}
	})
}

// BenchmarkCall reports the processor's time, of both ends, which a busy machine
// changes less than the time on the clock.
func BenchmarkCall(b *testing.B) {
	f, payload := newFolder(b), make([]byte, 1<<20)
	cpu := func() int64 {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	for _, size := range []int{0, 100, 40 << 10, 200 << 10, 1 << 20} { // Zero dials for each call.
		for _, config := range []*tls.Config{nil, f.Node()} {
			b.Run(fmt.Sprintf("bytes=%d/tls=%t", size, config != nil), func(b *testing.B) {
				addr, _ := answer(b, config, payload)
				pool, before := poolOf(b, Credentials{TLS: config}), cpu()
				if size == 0 {
					pool.Close()
				}
				for b.Loop() {
					if err := ask(b.Context(), pool, addr, payload[:size]); err != nil {
						b.Fatal(err)
					}
				}
				b.ReportMetric(float64(cpu()-before)/1000/float64(b.N), "cpu-µs/op")
			})
		}
	}
}

// missing is a network on which some addresses cannot be dialled.
type missing struct {
	rpc.TCP
	addrs []string
}

func (n missing) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if slices.Contains(n.addrs, addr) {
		return nil, syscall.EHOSTUNREACH
	}
	return n.TCP.Dial(ctx, addr)
}

func TestATunnelLendsNoAuthorityAndLeadsOnlyWhereItMay(t *testing.T) {
	f, payload := newFolder(t), make([]byte, 1<<20)
	_, _ = rand.Read(payload)
	target, _ := answer(t, f.Node(), payload)
	forbidden, _ := answer(t, f.Node(), payload)
	var tunnel rpc.Server
	tunnel.HandleTunnel(poolOf(t, Credentials{TLS: f.Node()}), func(_ context.Context, addr string) bool { return addr == target })
	anybody := func(context.Context, *tls.ConnectionState, string) (rpc.Guarded, error) { return open{}, nil }
	l := Listen(must(net.Listen("tcp", testkit.Addr(t))), f.Node(), anybody)
	var running sync.WaitGroup
	running.Go(func() { tunnel.Serve(t.Context(), l) })
	t.Cleanup(running.Wait)

	try := func(token, addr string, limit time.Duration) (err error) {
		pool := rpc.NewPool(Credentials{f.Anonymous(), token}.Over(missing{addrs: []string{target, forbidden}}))
		defer pool.Close()
		pool.SetTunnels(func() []string { return []string{l.Addr().String()} })
		for began := time.Now(); time.Since(began) < limit; time.Sleep(50 * time.Millisecond) {
			if err = ask(t.Context(), pool, addr, payload); err == nil {
				break
			}
		}
		return err
	}
	var trying sync.WaitGroup
	defer trying.Wait()
	for token, addr := range map[string]string{"bad": target, "good": forbidden} {
		trying.Go(func() {
			if try(token, addr, 3*time.Second) == nil {
				t.Errorf("the token %q was let through to %s", token, addr)
			}
		})
	}
	if err := try("good", target, time.Minute); err != nil {
		t.Error(err)
	}
}
