package wal_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/replication"
	"github.com/terntables/tern/internal/storage/store/storetest"
	"github.com/terntables/tern/internal/storage/wal"
)

// fixture is one log on its own cluster.
type fixture struct {
	*testing.T
	*storetest.Cluster
	ctx            context.Context
	replicationMgr *replication.Manager
	etcd           *flakyKV      // The writer's way to the registry.
	files          *files.Client // The writer's way to the nodes.
	log            ids.Log
	writer         *wal.Writer
}

func start(t *testing.T, stores int, segmentBytes int64) *fixture {
	t.Parallel()
	return newFixture(t, stores, segmentBytes)
}

func newFixture(t *testing.T, stores int, segmentBytes int64, options ...func(*wal.Config)) *fixture {
	return newFixtureOn(t, rpc.TCP{}, stores, segmentBytes, options...)
}

// memoryNetwork has no sockets, which would stop the clock of package synctest.
type memoryNetwork struct{ listeners sync.Map }

type memoryListener struct {
	*bufconn.Listener
	addr string
}

func (l memoryListener) Addr() net.Addr { return &net.UnixAddr{Name: l.addr} }

func (n *memoryNetwork) Listen(addr string) (net.Listener, error) {
	l := memoryListener{bufconn.Listen(1 << 16), addr}
	n.listeners.Store(addr, l)
	return l, nil
}

func (n *memoryNetwork) Dial(ctx context.Context, addr string) (net.Conn, error) {
	found, _ := n.listeners.Load(addr)
	if l, ok := found.(memoryListener); ok {
		return l.DialContext(ctx)
	}
	return nil, syscall.ECONNREFUSED
}

func newFixtureOn(t *testing.T, network rpc.Network, stores int, segmentBytes int64, options ...func(*wal.Config)) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	etcd := memkv.New()
	writers := &flakyKV{Store: etcd}
	nodes := &relayKV{Store: etcd, writers: writers}
	c := storetest.Start(t, registry.New(nodes), network, stores)
	f := &fixture{T: t, Cluster: c, ctx: ctx, replicationMgr: c.Keep(), etcd: writers}
	f.log = ids.Log{Writer: c.Join()}
	f.files = c.Client()
	config := wal.Config{
		Log: f.log, Files: f.files, Creator: f.files.NewCreator(f.log.Writer), Registry: registry.New(f.etcd),
		SegmentBytes: segmentBytes, Logger: slog.New(slog.DiscardHandler),
	}
	for _, option := range options {
		option(&config)
	}
	var err error
	f.writer, err = wal.Open(ctx, config)
	f.must(err)
	nodes.writer.Store(f.writer)
	t.Cleanup(f.writer.Close)
	return f
}

func (f *fixture) must(err error) {
	if err != nil {
		f.Helper()
		f.Fatal(err)
	}
}

func (f *fixture) random() *rand.Rand { return testkit.Rand(f) }

// payload is what every test appends at a position.
func payload(position ids.Position) []byte {
	b := make([]byte, position*position%700)
	_, _ = rand.NewChaCha8([32]byte{byte(position), byte(position >> 8), byte(position >> 16)}).Read(b)
	return b
}

func (f *fixture) appendNext() ids.Position { return f.writer.Append(payload(f.writer.Last() + 1)) }

func (f *fixture) write(count int) {
	f.Helper()
	for range count {
		f.must(f.writer.Wait(f.ctx, f.appendNext()))
	}
}

// load appends, with several records in flight, until stop is called.
func (f *fixture) load() (stop func()) {
	ctx, cancel := context.WithCancel(f.ctx)
	var running sync.WaitGroup
	running.Go(func() {
		for ctx.Err() == nil && f.writer.Wait(ctx, max(f.appendNext(), 8)-8) == nil {
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

func (f *fixture) eventually(try func() error) {
	f.Helper()
	f.must(backoff.Until(f.ctx, try))
}

// settle waits until every node has synced all of the only segment.
func (f *fixture) settle() {
	f.Helper()
	f.eventually(func() error {
		for _, n := range f.Nodes {
			var size int64
			n.Disk.Clone().Damage(func(name string, data []byte) []byte {
				if strings.Contains(name, ".log") {
					size += int64(len(data))
				}
				return data
			})
			if size != f.writer.BytesAfter(0) {
				return errors.New("a copy lags")
			}
		}
		return nil
	})
}

func (f *fixture) declareDead() {
	f.must(f.Registry.Advance(f.ctx, f.log.Writer, registry.Alive, registry.Dead))
}

func (f *fixture) trySeal() error { return wal.Seal(f.ctx, f.Registry, f.Client(), f.log.Writer) }

func (f *fixture) seal() {
	f.Helper()
	f.declareDead()
	f.eventually(f.trySeal)
}

func (f *fixture) segments() []wal.Segment {
	segments, err := wal.Segments(f.ctx, f.Registry, f.log)
	f.must(err)
	return segments
}

// checkLog reads the sealed log, which must have all that was ever acknowledged.
func (f *fixture) checkLog() {
	f.Helper()
	segments, client := f.segments(), f.Client()
	last := segments[0].First - 1
	for _, seg := range segments {
		f.must(wal.Read(f.ctx, client, seg, func(position ids.Position, record []byte) error {
			if last++; position != last || !bytes.Equal(record, payload(last)) {
				f.Fatalf("record %d came back wrong, as record %d", last, position)
			}
			return nil
		}))
	}
	if last < f.writer.Durable() || last > f.writer.Last() {
		f.Fatalf("the log ends at %d, but %d were acknowledged and %d appended", last, f.writer.Durable(), f.writer.Last())
	}
}

func (f *fixture) awaitHealed() {
	f.Helper()
	f.eventually(func() error {
		problems, err := f.replicationMgr.Audit(f.ctx, replication.Everything(), nil)
		if len(problems) > 0 {
			return errors.New(problems[0].String())
		}
		return err
	})
}

func (f *fixture) wantKind(err error, kind errs.Kind) {
	f.Helper()
	if !errs.Is(err, kind) {
		f.Fatalf("got %v, want an error of kind %d", err, kind)
	}
}

// flip changes one byte, at a fraction of its length, in each of a node's segments.
func flip(n *storetest.Node, fraction float64) {
	n.Disk.Damage(func(name string, data []byte) []byte {
		if strings.Contains(name, ".log") && len(data) > 0 {
			data[int(fraction*float64(len(data)-1))] ^= 0x10
		}
		return data
	})
}

// flakyKV can be out of reach, or lose transactions (deaf) or their answers (mute).
type flakyKV struct {
	kv.Store
	down, deaf, mute atomic.Bool
	// cutting is set from just before the writer's power is cut until that of the nodes has been.
	cutting atomic.Bool
	lost    atomic.Int32 // Transactions and answers.
	// before, if it is set, is called with each transaction that is going to be applied.
	before atomic.Pointer[func([]kv.Op)]
}

// relayKV is everybody else's way to the registry. While that is down for a living writer, they cannot pass on its progress either.
type relayKV struct {
	kv.Store
	writers *flakyKV
	writer  atomic.Pointer[wal.Writer]
}

func (s *relayKV) Get(ctx context.Context, key string) (kv.Entry, error) {
	if w := s.writer.Load(); w != nil && (w.Err() == nil || s.writers.cutting.Load()) && s.writers.down.Load() && strings.Contains(key, "/counts/logs/") {
		return kv.Entry{}, errFlaky
	}
	return s.Store.Get(ctx, key)
}

var errFlaky = errors.New("etcd does not answer")

func (s *flakyKV) Get(ctx context.Context, key string) (kv.Entry, error) {
	if s.down.Load() {
		return kv.Entry{}, errFlaky
	}
	return s.Store.Get(ctx, key)
}

func (s *flakyKV) Txn(ctx context.Context, conditions []kv.Unchanged, ops ...kv.Op) (kv.Revision, error) {
	if s.down.Load() {
		return 0, errFlaky
	}
	if s.deaf.Load() {
		s.lost.Add(1)
		return 0, errFlaky
	}
	if before := s.before.Load(); before != nil {
		(*before)(ops)
	}
	revision, err := s.Store.Txn(ctx, conditions, ops...)
	if s.mute.Load() {
		s.lost.Add(1)
		return 0, errFlaky
	}
	return revision, err
}
