package pages

import (
	"bytes"
	"context"
	"crypto/tls"
	"log"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/budget"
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
)

// visit is one connection.
type visit struct {
	net.Conn
	budget.Caller
	door     *doorway
	attended atomic.Bool // A page is being made for it.
}

// Write makes even an attended visit one that can be evicted, if it does not read.
func (v *visit) Write(b []byte) (int, error) {
	if v.attended.Load() {
		v.Await(len(b))
		defer v.Arrived()
	}
	return v.Conn.Write(b)
}

func (v *visit) Close() error {
	v.door.room.Release(&v.Caller)
	return v.Conn.Close()
}

type visitKey struct{}

// attend keeps a request's connection from being evicted while its page is made, until done is called.
func attend(r *http.Request) (done func()) {
	v := r.Context().Value(visitKey{}).(*visit)
	v.Known.Store(true)
	v.door.handshakes.Trust(v.RemoteAddr())
	if r.ContentLength != 0 { // The body may never come, and net/http waits for it even if the page does not.
		v.Await(0)
		return func() {}
	}
	v.attended.Store(true)
	v.Arrived()
	return func() { v.attended.Store(false); v.Await(0) }
}

// doorway is a listener that makes room for each visit, until ctx ends.
type doorway struct {
	net.Listener
	ctx        context.Context
	room       *budget.Budget
	handshakes budget.Handshakes
}

func (d *doorway) Accept() (net.Conn, error) {
	c, err := d.Listener.Accept()
	if err != nil {
		return nil, err
	}
	v := &visit{Conn: c, door: d}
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
	door := &doorway{Listener: l, ctx: ctx, room: budget.New("connections", maxVisits)}
	if l = door; s.Certs != nil {
		door.Listener = door.handshakes.Ration(door.Listener)
		l = tls.NewListener(door, s.Certs.Node())
	}
	server := &http.Server{
		Handler: http.MaxBytesHandler(s.guarded(), maxBodyBytes), ErrorLog: log.New(httpLog{s.Log}, "", 0),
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
