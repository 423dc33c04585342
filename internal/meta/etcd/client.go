// Package etcd implements kv.Store over an etcd cluster. Package embedded runs a member of one inside
// this process, and package offline reads and edits a stopped member's files. No other package imports etcd.
package etcd

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"iter"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	grpcbackoff "google.golang.org/grpc/backoff"
	"google.golang.org/grpc/metadata"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/meta/kv"
)

// CallTimeout outlasts an election, and ends a call to a member that is frozen.
const CallTimeout = 3 * time.Second

// WindowBytes is gRPC's window, both ways. If none is set, gRPC sizes it with a ping after each message, which doubles the packets.
const WindowBytes = 4 << 20

// Client is a kv.Store.
type Client struct {
	current   atomic.Pointer[clientv3.Client] // Of the members that answer: see steer.
	tls       *tls.Config
	belongs   atomic.Pointer[func(context.Context, kv.Store) bool] // Nil until Follow.
	clusterID atomic.Uint64                                        // Zero, or etcd's as of its last list of members.
	vetted    sync.Map                                             // By address: the memberOf that has passed vet there.
	required  atomic.Pointer[kv.Requirement]
	batches   atomic.Bool
	found     chan []string            // Has the voters' addresses for steer. Nil if that does not run.
	voters    atomic.Pointer[[]string] // Nil, or those that etcd last listed.
	slow      notify.Signal
	stop      context.CancelFunc
	steering  sync.WaitGroup

	lastCluster atomic.Uint64 // The etcd cluster that answered the last read.
}

// Raw returns the client of etcd that is in use just now.
func (c *Client) Raw() *clientv3.Client { return c.current.Load() }

// Dial returns a client of the members at the given host:port addresses. It
// does not wait for them. The settings for TLS may be nil.
func Dial(endpoints []string, config *tls.Config) (*Client, error) {
	c := &Client{tls: config, found: make(chan []string), slow: notify.NewSignal()}
	first, err := c.connect(endpoints)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	c.stop = stop
	c.current.Store(first)
	c.steering.Go(func() { c.steer(ctx, endpoints) })
	return c, nil
}

// Over returns a client that makes every call through one of etcd's own. It needs no Close.
func Over(through *clientv3.Client) *Client {
	c := &Client{slow: notify.NewSignal()}
	c.current.Store(through)
	return c
}

func (c *Client) connect(endpoints []string, options ...grpc.DialOption) (*clientv3.Client, error) {
	// gRPC's own delays, from a second up to two minutes, would hold up a node
	// that starts a moment before the masters, or outlives them.
	reconnect := grpc.WithConnectParams(grpc.ConnectParams{
		Backoff:           grpcbackoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.2, Jitter: 0.2, MaxDelay: time.Second},
		MinConnectTimeout: CallTimeout,
	})
	options = append(options, reconnect, grpc.WithStaticStreamWindowSize(WindowBytes), grpc.WithStaticConnWindowSize(WindowBytes))
	made, err := clientv3.New(clientv3.Config{
		Endpoints:            endpoints,
		TLS:                  c.tls,
		DialKeepAliveTime:    10 * time.Second, // The least that gRPC allows.
		DialKeepAliveTimeout: CallTimeout,
		DialOptions:          append(c.sendingRequirement(), options...),
		Logger:               zap.NewNop(),
	})
	if err != nil {
		return nil, fmt.Errorf("etcd at %v: %w", endpoints, err)
	}
	return made, nil
}

// Close ends all calls and watches.
func (c *Client) Close() {
	c.stop()
	c.steering.Wait()
}

// read asks again if steer has ended the call.
func (c *Client) read(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	ctx, cancel := c.begin(ctx)
	defer cancel()
	for {
		used := c.Raw()
		reply, err := used.Get(ctx, key, options...)
		c.noteCluster(reply, err)
		if err == nil || used == c.Raw() {
			return reply, err
		}
	}
}

// confirm fails unless a second request counts as many keys as an answer has. An answer does not repeat its question, and without TLS
// a request has no checksum. One flipped bit would make a listing short or empty, and what is not listed gets deleted.
func (c *Client) confirm(ctx context.Context, reply *clientv3.GetResponse, key string, options ...clientv3.OpOption) (err error) {
	counted := reply
	if c.tls == nil {
		counted, err = c.read(ctx, key, append(options, clientv3.WithCountOnly(), clientv3.WithRev(reply.Header.Revision))...)
	}
	if err == nil && (reply.More || counted.Count != int64(len(reply.Kvs))) {
		err = errGarbled(key)
	}
	return c.failed(err)
}

func errGarbled(key string) error {
	return fmt.Errorf("an answer about %s is to another question: check the network to the masters", key)
}

// Get implements kv.Store.
func (c *Client) Get(ctx context.Context, key string) (kv.Entry, error) {
	reply, err := c.read(ctx, key)
	switch {
	case err != nil:
		return kv.Entry{Key: key}, c.failed(err)
	case len(reply.Kvs) == 0:
		return kv.Entry{Key: key}, c.confirm(ctx, reply, key)
	case string(reply.Kvs[0].Key) != key:
		return kv.Entry{Key: key}, Failed(errGarbled(key))
	}
	return entry(reply.Kvs[0])
}

// List implements kv.Store.
func (c *Client) List(ctx context.Context, prefix string) ([]kv.Entry, kv.Revision, error) {
	reply, err := c.read(ctx, prefix, clientv3.WithPrefix())
	if err != nil {
		return nil, 0, c.failed(err)
	}
	if err := c.confirm(ctx, reply, prefix, clientv3.WithPrefix()); err != nil {
		return nil, 0, err
	}
	entries := make([]kv.Entry, len(reply.Kvs))
	for i, pair := range reply.Kvs {
		if key := string(pair.Key); !strings.HasPrefix(key, prefix) || i > 0 && key <= entries[i-1].Key {
			return nil, 0, Failed(errGarbled(prefix))
		}
		if entries[i], err = entry(pair); err != nil {
			return nil, 0, err
		}
	}
	return entries, kv.Revision(reply.Header.Revision), nil
}

// Txn implements kv.Store.
func (c *Client) Txn(ctx context.Context, conditions []kv.Unchanged, ops ...kv.Op) (kv.Revision, error) {
	if err := kv.CheckSize(conditions, ops); err != nil {
		return 0, err
	}
	ctx, cancel := c.begin(ctx)
	defer cancel()
	var ifs []clientv3.Cmp
	for _, cond := range conditions {
		ifs = append(ifs, clientv3.Compare(clientv3.ModRevision(cond.Key), "=", int64(cond.Revision)))
	}
	var thens []clientv3.Op
	for _, op := range ops {
		switch {
		case op.Value != nil:
			thens = append(thens, clientv3.OpPut(op.Key, WithSum(op.Key, op.Value), clientv3.WithLease(clientv3.LeaseID(op.Lease))))
		case op.Prefix:
			thens = append(thens, clientv3.OpDelete(op.Key, clientv3.WithPrefix()))
		default:
			thens = append(thens, clientv3.OpDelete(op.Key))
		}
	}
	reply, err := c.Raw().Txn(ctx).If(ifs...).Then(thens...).Commit()
	if err != nil || !reply.Succeeded {
		return 0, c.failed(err)
	}
	return kv.Revision(reply.Header.Revision), nil
}

// Watch implements kv.Store.
func (c *Client) Watch(ctx context.Context, prefix string, after kv.Revision) iter.Seq[[]kv.Entry] {
	return func(yield func([]kv.Entry) bool) {
		// A member that is cut off from its leader would leave the watch silent.
		ctx := clientv3.WithRequireLeader(ctx)
		if kv.IsUnchecked(ctx) { // Watches with the same metadata share a stream, and a member checks that only when it opens.
			ctx = metadata.AppendToOutgoingContext(ctx, uncheckedHeader, "1")
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		// If steer ends the watch, it goes on from where it was.
		next := int64(after) + 1
		for used := (*clientv3.Client)(nil); used != c.Raw() && ctx.Err() == nil; {
			used = c.Raw()
			for reply := range used.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(next)) {
				if reply.Err() != nil {
					break
				}
				changes, err := changesOf(reply.Events)
				if err != nil || !yield(changes) {
					return
				}
				for _, event := range reply.Events {
					next = event.Kv.ModRevision + 1
				}
			}
		}
	}
}

func changesOf(events []*clientv3.Event) (changes []kv.Entry, err error) {
	changes = make([]kv.Entry, len(events))
	for i, event := range events {
		if event.Type == clientv3.EventTypeDelete {
			changes[i].Key = string(event.Kv.Key)
		} else if changes[i], err = entry(event.Kv); err != nil {
			return nil, err
		}
	}
	return changes, nil
}

// Grant implements kv.Store.
func (c *Client) Grant(ctx context.Context, ttl time.Duration) (kv.Lease, error) {
	ctx, cancel := c.begin(ctx)
	defer cancel()
	reply, err := c.Raw().Grant(ctx, int64(math.Ceil(ttl.Seconds())))
	if err != nil {
		return 0, c.failed(err)
	}
	return kv.Lease(reply.ID), nil
}

// Renew implements kv.Store.
func (c *Client) Renew(ctx context.Context, lease kv.Lease) error {
	ctx, cancel := c.begin(ctx)
	defer cancel()
	_, err := c.Raw().KeepAliveOnce(ctx, clientv3.LeaseID(lease))
	if errors.Is(err, rpctypes.ErrLeaseNotFound) {
		return errs.New(errs.NotFound, "the lease has expired or was revoked")
	}
	return c.failed(err)
}

// Revoke implements kv.Store.
func (c *Client) Revoke(ctx context.Context, lease kv.Lease) error {
	ctx, cancel := c.begin(ctx)
	defer cancel()
	_, err := c.Raw().Revoke(ctx, clientv3.LeaseID(lease))
	if errors.Is(err, rpctypes.ErrLeaseNotFound) {
		return nil
	}
	return c.failed(err)
}

func entry(pair *mvccpb.KeyValue) (kv.Entry, error) {
	value, err := WithoutSum(string(pair.Key), pair.Value)
	return kv.Entry{Key: string(pair.Key), Value: value, Revision: kv.Revision(pair.ModRevision)}, err
}

// Failed names etcd in an error, which may be nil.
func Failed(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("etcd: %w", err)
}
