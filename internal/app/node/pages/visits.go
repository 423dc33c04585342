package pages

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/terntables/tern/internal/base/budget"
)

// What visitors can make a node hold at its HTTP address.
const (
	// maxVisits is far more connections than browsers and scrapers need. One more makes
	// the node close some on which no page is being made, strangers' first.
	maxVisits      = 512
	maxHeaderBytes = 16 << 10
	maxBodyBytes   = 1 << 20
	// httpTimeout is how long a silent visitor may keep its connection even with room to spare.
	httpTimeout = 30 * time.Second
	// maxSilence is how long an upload may bring nothing while others need its connection.
	maxSilence = 5 * time.Second
	// With TLS, a connection may send maxStrangerBytes until it has shown a token or a certificate: TLS would
	// hold 256 KiB of certificates, even after its handshake. Each half is enough for a handshake, or for a request.
	maxStrangerBytes = 64 << 10
)

var errTooMuch = errors.New("the visitor has shown no token, and has sent too much")

// visit is one connection.
type visit struct {
	net.Conn
	budget.Caller
	listener *limitedListener
	attended atomic.Bool  // A page is being made for it.
	sent     atomic.Int64 // Bytes, while it was a stranger to a port with TLS.
}

func (v *visit) Read(b []byte) (int, error) {
	if !v.listener.encrypted || v.Known.Load() {
		return v.Conn.Read(b)
	}
	left := maxStrangerBytes - int(v.sent.Load())
	if left <= 0 {
		return 0, errTooMuch
	}
	n, err := v.Conn.Read(b[:min(len(b), left)])
	v.sent.Add(int64(n))
	return n, err
}

// isSpent reports whether a stranger's next request might not fit, and should come on a new connection.
func isSpent(r *http.Request) bool {
	v := r.Context().Value(visitKey{}).(*visit)
	return !v.Known.Load() && v.sent.Load() > maxStrangerBytes/2
}

// Write makes even an attended visit one that can be evicted, if it does not read.
func (v *visit) Write(b []byte) (int, error) {
	if v.attended.Load() {
		v.Await(len(b))
		defer v.Arrived()
	}
	if err := awaitWritable(v.Conn); err != nil {
		return 0, err
	}
	return v.Conn.Write(b)
}

// awaitWritable returns once a good part of the socket's buffer is free. A small write is then
// taken whole, so a connection that is closed, or whose process dies, does not end within one.
func awaitWritable(c net.Conn) error {
	socket, ok := c.(syscall.Conn)
	if !ok {
		return nil
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Write(func(fd uintptr) bool {
		for {
			if ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0); !errors.Is(err, unix.EINTR) {
				return ready != 0 // The write reports any error.
			}
		}
	})
}

func (v *visit) Close() error {
	v.listener.room.Release(&v.Caller)
	return v.Conn.Close()
}

type visitKey struct{}

// attend keeps a request's connection from being evicted while its page is made, until done is called.
func attend(r *http.Request) (done func()) {
	v := r.Context().Value(visitKey{}).(*visit)
	v.Known.Store(true)
	v.listener.handshakes.Trust(v.RemoteAddr())
	if r.ContentLength != 0 { // The body may never come, and net/http waits for it even if the page does not.
		v.Await(0)
	} else {
		v.received()
	}
	return func() { v.attended.Store(false); v.Await(0) }
}

// received says that the whole request has come.
func (v *visit) received() {
	v.attended.Store(true)
	v.Arrived()
}

// upload is a body that keeps its connection while it comes. Only the API's do, since that limits their number.
type upload struct {
	io.ReadCloser
	visit *visit
}

func (u upload) Read(p []byte) (int, error) {
	u.visit.Expect(maxSilence, 0)
	n, err := u.ReadCloser.Read(p)
	if errors.Is(err, io.EOF) {
		u.visit.received()
	} else if err == nil {
		u.visit.Expect(httpTimeout, 0) // The page may wait for room before it reads on.
	}
	return n, err
}

// limitedListener is a listener that makes room for each visit, until ctx ends.
type limitedListener struct {
	net.Listener
	ctx        context.Context
	room       *budget.Budget
	handshakes budget.Handshakes
	encrypted  bool
}

func (d *limitedListener) Accept() (net.Conn, error) {
	c, err := d.Listener.Accept()
	if err != nil {
		return nil, err
	}
	v := &visit{Conn: c, listener: d}
	v.Evict = func() { _ = v.Close() }
	if err := d.room.Admit(d.ctx, &v.Caller); err != nil {
		_ = c.Close()
		return nil, err
	}
	v.Await(0)
	return v, nil
}

// Serve answers visitors until ctx ends.
func (s *Site) Serve(ctx context.Context, l net.Listener) {
	listener := &limitedListener{Listener: l, ctx: ctx, room: budget.Connections(maxVisits), encrypted: s.Certs != nil}
	if l = listener; s.Certs != nil {
		listener.Listener = listener.handshakes.Limit(listener.Listener)
		l = tls.NewListener(listener, s.Certs.Node())
	}
	server := &http.Server{
		Handler: s.guarded(), ErrorLog: log.New(httpLog{s.Log}, "", 0),
		ReadHeaderTimeout: httpTimeout, IdleTimeout: httpTimeout, MaxHeaderBytes: maxHeaderBytes,
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			if encrypted, ok := c.(*tls.Conn); ok {
				c = encrypted.NetConn()
			}
			return context.WithValue(ctx, visitKey{}, c)
		},
	}
	go func() { _ = server.Serve(l) }() // It ends only when it is closed.
	<-ctx.Done()
	_ = server.Close()
}

// httpLog keeps strangers from filling the log with their failed handshakes.
type httpLog struct{ *slog.Logger }

func (l httpLog) Write(line []byte) (int, error) {
	level := slog.LevelError
	if bytes.HasPrefix(line, []byte("http: TLS handshake error")) {
		level = slog.LevelDebug
	}
	l.Log(context.Background(), level, string(bytes.TrimSpace(line)))
	return len(line), nil
}
