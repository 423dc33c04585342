// Package store is the storage node. It keeps copies of log segments and sorted
// files in one folder, and refuses writers that have been fenced. It decides
// nothing: packages files, wal and keeper tell it what to do.
package store

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/terntables/tern/internal/backoff"
	"github.com/terntables/tern/internal/disk"
	"github.com/terntables/tern/internal/errs"
	"github.com/terntables/tern/internal/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/stored"
	"github.com/terntables/tern/internal/storerpc"
)

const (
	// leaseTTL is how long a silent node still counts as running. That only
	// steers new files elsewhere.
	leaseTTL = 5 * time.Second
	// maxScans limits the whole files being verified or mended at once. Mending a
	// segment is exempt, since a recovery may be waiting for it.
	maxScans = 4
)

// Config is what a storage node needs. Only Ready may be left out.
type Config struct {
	Name     string
	Domain   string // Nodes that may fail together share one.
	Addr     string // At which others reach Listener.
	Listener net.Listener
	FS       disk.FS
	Registry *registry.Registry
	Pool     *rpc.Pool
	Log      *slog.Logger
	Ready    func() // Called once the node is serving and registered.
}

type store struct {
	Config
	self   registry.Store
	fences *fences
	scans  chan struct{} // Holds a token for each scan in progress.

	mu       sync.Mutex               // Guards the fields below, and the segments. Never held across I/O.
	segments map[stored.Name]*segment // Those written in this run, until they are deleted.
	arriving map[stored.Name]origin   // Sorted files that are being written.
}

// Run serves until ctx ends, and then returns nil. It waits for the registry if
// need be, and closes the listener.
func Run(ctx context.Context, c Config) error {
	defer func() { _ = c.Listener.Close() }()
	var serving sync.WaitGroup
	defer serving.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	s := &store{
		Config:   c,
		scans:    make(chan struct{}, maxScans),
		segments: map[stored.Name]*segment{},
		arriving: map[stored.Name]origin{},
	}
	err := s.start(ctx)
	if err == nil {
		serving.Go(func() { s.server().Serve(ctx, c.Listener) })
		err = s.stayRegistered(ctx)
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (s *store) start(ctx context.Context) error {
	var cluster string
	var before registry.Store
	s.self = registry.Store{Name: s.Name, Domain: s.Domain, Addr: s.Addr}
	err := s.insist(ctx, func() (err error) {
		if cluster, err = s.Registry.ClusterID(ctx); err != nil {
			return err
		}
		if before, err = s.Registry.Store(ctx, s.Name); err != nil {
			return err
		}
		if s.self.Run, err = s.Registry.NewRun(ctx); err != nil {
			return err
		}
		s.fences, err = learnFences(ctx, s.Registry)
		return err
	})
	if err != nil {
		return err
	}
	if before.Run != 0 && before.Domain != s.Domain {
		return errs.New(errs.Precondition,
			"storage node %q belongs to failure domain %q, not %q: start it in that domain, or under a new name with an empty folder",
			s.Name, before.Domain, s.Domain)
	}
	if s.self.Disk, err = claimFolder(s.FS, cluster, s.Name); err != nil {
		return err
	}
	if before.Run != 0 && before.Disk != s.self.Disk {
		s.Log.Warn("this storage node has lost its folder; its files will be copied back from the others")
	}
	return nil
}

// insist retries a call to the registry until it succeeds or is refused for good.
func (s *store) insist(ctx context.Context, try func() error) error {
	var retry backoff.Backoff
	for attempt := 0; ; attempt++ {
		err := try()
		if err == nil || errs.KindOf(err).Final() || retry.Wait(ctx) != nil {
			return err
		}
		if attempt == 0 {
			s.Log.Info("waiting for the masters", "error", err)
		}
	}
}

// stayRegistered takes a new lease whenever the last one is lost.
func (s *store) stayRegistered(ctx context.Context) error {
	for ready := s.Ready; ctx.Err() == nil; ready = nil {
		var lease *registry.Lease
		err := s.insist(ctx, func() (err error) {
			if lease, err = s.Registry.NewLease(ctx, leaseTTL); err != nil {
				return err
			}
			if err = s.Registry.PutStore(ctx, lease, s.self); err != nil {
				lease.Release()
			}
			return err
		})
		if err != nil {
			return err
		}
		if ready != nil {
			ready()
		}
		<-lease.Context().Done()
		lease.Release()
	}
	return nil
}

func (s *store) server() *rpc.Server {
	server := new(rpc.Server)
	stream(s, server, storerpc.Append, s.append)
	stream(s, server, storerpc.Ping, s.ping)
	stream(s, server, storerpc.Put, s.put)
	stream(s, server, storerpc.Read, s.read)
	method(s, server, storerpc.Fence, s.fence)
	method(s, server, storerpc.Verify, s.verify)
	method(s, server, storerpc.Mend, s.mend)
	method(s, server, storerpc.List, s.list)
	method(s, server, storerpc.Usage, s.usage)
	method(s, server, storerpc.Delete, s.delete)
	method(s, server, storerpc.Probe, s.probe)
	return server
}

type addressed interface{ Addressee() string }

func method[Request addressed, Reply any](
	s *store, server *rpc.Server, m rpc.Method[Request, Reply], f func(context.Context, *Request) (*Reply, error),
) {
	m.Handle(server, func(ctx context.Context, request *Request) (*Reply, error) {
		if err := s.checkAddressee(*request); err != nil {
			return nil, err
		}
		return f(ctx, request)
	})
}

func stream[Request addressed](
	s *store, server *rpc.Server, m rpc.Stream[Request], f func(context.Context, *Request, *rpc.Peer) error,
) {
	m.Handle(server, func(ctx context.Context, request *Request, peer *rpc.Peer) error {
		if err := s.checkAddressee(*request); err != nil {
			return err
		}
		return f(ctx, request, peer)
	})
}

func (s *store) checkAddressee(request addressed) error {
	if request.Addressee() != s.self.Disk {
		return errs.New(errs.NotServing, "%s is storage node %q, with another disk than the one asked for", s.Addr, s.Name)
	}
	return nil
}

// diskFailed reports an error from writing to the disk, if there is one.
func (s *store) diskFailed(name stored.Name, failures ...error) error {
	err := errors.Join(failures...)
	if err == nil {
		return nil
	}
	s.Log.Error("cannot write to the disk: check its health and its free space", "file", name, "error", err)
	return errs.New(errs.Unknown, "storage node %q cannot write %v: %w", s.Name, name, err)
}
