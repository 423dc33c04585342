package embedded

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"path"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/rpc/certs"
)

// ports serves a member's two addresses with etcd's handlers. etcd is given no address of
// its own, because its listeners answer web pages and take any number of strangers: see journal/335.
//
// With TLS both ports demand a node's certificate. Without it, the client port speaks only
// unencrypted HTTP/2, which no browser does, and the peer port refuses requests from browsers.
type ports struct {
	certs        *certs.Folder // Nil without TLS.
	peerHost     string        // The name by which the other members call this one.
	client, peer net.Listener
	runs         *runs
	forks        forks
	callbacks    callbacks
	stopPolls    func()
	releasePair  func() // Frees the certificate with which the member calls its peers.
	// neverLeads closes the peer port to Raft's messages. The member then hears only from members whose
	// ports are open, over connections that it makes itself, and two such members cannot elect each other.
	neverLeads atomic.Bool
	// unconfirmed keeps the member from telling others that they have been removed, which makes them stop. Its
	// list of members may be that of an old folder, or of a recovery that was given up.
	unconfirmed atomic.Bool

	grpc    *grpc.Server // Nil until serve.
	http    []*http.Server
	serving sync.WaitGroup
}

// listen opens the ports. Callers wait in the kernel's queue until serve.
func (c MemberConfig) listen(ctx context.Context) (*ports, error) {
	peerHost, _, err := net.SplitHostPort(c.Peers[c.Name])
	if err != nil {
		return nil, err
	}
	client, err := new(net.ListenConfig).Listen(ctx, "tcp", c.ListenClient)
	if err != nil {
		return nil, err
	}
	peer, err := new(net.ListenConfig).Listen(ctx, "tcp", c.ListenPeer)
	if err != nil {
		return nil, errors.Join(err, client.Close())
	}
	p := &ports{certs: c.Certs, peerHost: peerHost, client: client, peer: peer, runs: c.loadRuns(), releasePair: func() {}, stopPolls: func() {}}
	p.neverLeads.Store(c.NeverLeads)
	return p, nil
}

// serve answers peers from now on, and clients once the member has joined a quorum.
func (p *ports) serve(e *embed.Etcd) {
	client := budget.LimitSilent(budget.SpareFiles(p.client), maxStrangers)
	peer := budget.LimitSilent(p.peer, maxStrangers) // Its reads have a deadline, so no connection stays idle.
	if p.certs != nil {
		config := p.certs.Node()
		config.NextProtos = []string{"h2"}
		var probes net.Listener
		client, probes = requireCertificates(p.client, config)
		p.serveHTTP(probes, probeHandler(e))
		_, peer = requireCertificates(p.peer, p.certs.Node()) // Peers speak HTTP/1.
	}
	handler := p.peerHandler(e)
	p.serveHTTP(timeoutListener{peer}, handler)
	var polling context.Context
	polling, p.stopPolls = context.WithCancel(context.Background())
	p.serving.Go(func() { p.pollOthers(polling, e.Server, handler) })

	cfg := e.Config()
	options := append([]grpc.ServerOption{
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: cfg.GRPCKeepAliveMinTime}),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: time.Minute}), // Leaked clients must not keep nodes out.
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.WaitForHandlers(true),
		grpc.StaticStreamWindowSize(etcd.WindowBytes), grpc.StaticConnWindowSize(etcd.WindowBytes),
	}, cfg.GRPCAdditionalServerOptions...)
	p.grpc = v3rpc.Server(e.Server, nil, nil, options...)
	p.serving.Go(func() { p.serveClients(client, e.Server) })
	// A member that has been removed stops by itself. It closes its database, which calls read, only after this has returned.
	e.Server.GoAttach(func() {
		<-e.Server.StoppingNotify()
		p.endCalls()
	})
}

// endCalls returns once no client's call runs. Answers that are ready, such as the one to this member's removal, have a moment to leave.
func (p *ports) endCalls() {
	defer time.AfterFunc(time.Second, p.grpc.Stop).Stop()
	p.grpc.GracefulStop()
}

// serveClients takes no connection before the member is ready, so that clients keep to the members that are.
func (p *ports) serveClients(l net.Listener, server *etcdserver.EtcdServer) {
	select {
	case <-server.ReadyNotify():
		_ = p.grpc.Serve(l) // It ends only at close.
	case <-server.StoppingNotify():
	}
}

func (p *ports) serveHTTP(l net.Listener, handler http.Handler) {
	server := &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: handshakeTimeout,
		ErrorLog:          slog.NewLogLogger(slog.DiscardHandler, slog.LevelError), // Callers must not fill the log.
	}
	p.http = append(p.http, server)
	p.serving.Go(func() { _ = server.Serve(l) }) // It ends only at close.
}

// peerHandler has all that is served at the peer port.
func (p *ports) peerHandler(e *embed.Etcd) http.Handler {
	own := etcdhttp.NewPeerHandler(e.GetLogger(), e.Server)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if p.certs == nil && (fromBrowser(r) || certs.Rebound(r, p.peerHost)) {
			http.Error(w, "this port is for masters, which must call it by its name in --peers, localhost or an IP address", http.StatusForbidden)
			return
		}
		switch page := r.URL.Path; {
		case refuseEarlier(w, r):
		case page == statusPath:
			serveStatus(w)
		case strings.HasPrefix(page, entryPath):
			serveEntry(w, r, e.Config().Dir)
		case page == callbackPath:
			p.callbacks.serve(w, r, e.Server)
		case page == entriesPath:
			p.forks.serveEntries(w, r, e.Server)
		case strings.HasPrefix(page, runPath):
			p.runs.serve(w, r, e.Server)
		case page == markerPath:
			p.serveClaim(w, r, e.Server)
		case strings.HasPrefix(page, rafthttp.RaftPrefix):
			p.serveRaft(w, r, e.Server, own)
		default:
			own.ServeHTTP(w, r)
		}
	})
}

// serveRaft passes a request on to etcd's handler, unless its sender must not be heard.
func (p *ports) serveRaft(w http.ResponseWriter, r *http.Request, server *etcdserver.EtcdServer, raft http.Handler) {
	if p.runs.refuse(w, r, server) || p.refuseForked(w, r, server) {
		return
	}
	stream := strings.HasPrefix(r.URL.Path, rafthttp.RaftStreamPrefix)
	if p.neverLeads.Load() && (stream || r.URL.Path == rafthttp.RaftPrefix) {
		http.Error(w, "this master waits for one with newer records", http.StatusServiceUnavailable)
		return
	}
	if stream {
		if p.withhold(w, r, server) {
			return
		}
		defer cutOnRemoval(w, r, server)()
	}
	if p.unconfirmed.Load() || removedWithoutQuorum(r, server) {
		w = withoutRemovals{w}
	}
	raft.ServeHTTP(w, r)
}

// removedWithoutQuorum reports whether only this member's word says that the caller has been removed. It may be across a fork.
func removedWithoutQuorum(r *http.Request, server *etcdserver.EtcdServer) bool {
	from, _ := strconv.ParseUint(r.Header.Get("X-Server-From"), 16, 64)
	if !server.IsIDRemoved(from) {
		return false
	}
	ctx, cancel := context.WithTimeout(r.Context(), time.Second)
	defer cancel()
	return server.LinearizableReadNotify(ctx) != nil
}

// cutOnRemoval ends the writes to a Raft stream once its reader has been removed from the cluster, until the result is called.
// etcd applies nothing after a removal until the stream's writer has stopped, and that may be blocked on a machine that has lost power.
func cutOnRemoval(w http.ResponseWriter, r *http.Request, server *etcdserver.EtcdServer) (stop func()) {
	const lookEvery = 50 * time.Millisecond
	reader, _ := strconv.ParseUint(path.Base(r.URL.Path), 16, 64) // etcd refuses a stream that names none.
	ctx, cancel := context.WithCancel(context.Background())
	var looking sync.WaitGroup
	looking.Go(func() {
		for backoff.Sleep(ctx, lookEvery) == nil {
			if server.IsIDRemoved(reader) {
				_ = http.NewResponseController(w).SetWriteDeadline(time.Now()) // Again and again, since each write sets its own.
			}
		}
	})
	return func() {
		cancel()
		looking.Wait()
	}
}

// withoutRemovals replaces the two answers that a member takes for its removal with one that makes it try again.
type withoutRemovals struct{ http.ResponseWriter }

func (w withoutRemovals) WriteHeader(code int) {
	if code == http.StatusGone || code == http.StatusForbidden {
		code = http.StatusServiceUnavailable
	}
	w.ResponseWriter.WriteHeader(code)
}

// Flush is needed by Raft's streams.
func (w withoutRemovals) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() }

// fromBrowser looks for headers that a page cannot remove, and that Go's client does not send.
// A browser adds Origin to every request that is not a plain GET or HEAD.
func fromBrowser(r *http.Request) bool {
	return r.Header["Origin"] != nil || r.Header["Sec-Fetch-Site"] != nil || r.Header["Accept-Language"] != nil
}

// probeHandler has etcd's pages for monitors, which the client port serves only with TLS.
func probeHandler(e *embed.Etcd) http.Handler {
	mux := http.NewServeMux()
	etcdhttp.HandleVersion(mux, e.Server)
	etcdhttp.HandleHealth(e.GetLogger(), mux, e.Server)
	return mux
}

// close must follow the stop of etcd's server, which ends the watches and the streams to peers.
func (p *ports) close() {
	p.stopPolls()
	_ = p.client.Close()
	_ = p.peer.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	if p.grpc != nil {
		p.endCalls()
	}
	for _, server := range p.http {
		_ = server.Shutdown(ctx)
		_ = server.Close()
	}
	p.serving.Wait()
	p.releasePair()
}

// timeoutListener gives each read and write the deadline that etcd's own peer listener does.
// Raft's streams depend on it: a write to a peer that has been cut off must fail, so that the stream is replaced.
type timeoutListener struct{ net.Listener }

func (l timeoutListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return timeoutConn{conn}, nil
}

type timeoutConn struct{ net.Conn }

func (c timeoutConn) Read(b []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(rafthttp.ConnReadTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Read(b)
}

func (c timeoutConn) Write(b []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(rafthttp.ConnWriteTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(b)
}
