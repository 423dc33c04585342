// Package bridge writes a broker's messages to a table, and acknowledges each only once its row is durable,
// or once it has been set aside as a dead letter. Key and timestamp come from the message alone, so one that
// is delivered again overwrites itself. The packages inside it are the brokers. See docs/using/ingest.md.
//
// A batch of messages passes through three stages, and many batches are under way at once:
//
//	decode  maps its messages to rows, in a goroutine of its own
//	lane    writes the rows whose keys hash to it, one write at a time, so those of one key stay in order
//	settle  sets its bad messages aside and acknowledges it, in the order of arrival
package bridge

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/gateway/mapping"
)

const (
	// BatchMessages is where a source should end a batch. Many then fit in heldBytes, and keep several cores busy.
	BatchMessages = 2048
	// BatchBytes ends a batch of large messages sooner.
	BatchBytes = 1 << 20
	// heldBytes bounds the messages that have been received and not acknowledged. Each counts for messageOverheadBytes
	// more than its own, which is about what its row takes.
	heldBytes            = 64 << 20
	messageOverheadBytes = 512
	heldBatches          = 4096

	// StopGrace is how long a bridge that is told to stop goes on writing what it holds. Docker kills a process after 10 s.
	StopGrace = 5 * time.Second
	// StartTimeout is how long a source tries to reach its broker for the first time, before it blames the address.
	StartTimeout = 15 * time.Second

	logEvery = 10 * time.Second
)

// Message is what a broker delivers.
type Message struct {
	Topic string
	Value []byte
	// The fields below are Kafka's. MQTT leaves them zero.
	Key       []byte
	Time      time.Time
	Partition int32
	Offset    int64

	letter []byte // The key of the dead letter that it was read from, if it was.
}

// Batch is some messages, in the order of their delivery.
type Batch struct {
	Messages []Message
	// Ack tells the broker that they need not be delivered again. Batches are acknowledged in order, by one goroutine.
	Ack func()
}

// Source is a subscription to a broker.
type Source interface {
	// Receive waits for messages, also while the broker is down. Any error ends the bridge, and io.EOF does so in order.
	Receive(context.Context) (Batch, error)
}

// Options say where messages go.
type Options struct {
	Client  *tern.Client
	Table   string
	Mapping *mapping.Mapping
	Topics  []Topic // That give names to the levels of MQTT topics.
	// DeadLetters is the table of the messages that are set aside.
	DeadLetters string
	// MaxBad, unless it is zero, is how many bad messages in a row stop the bridge.
	MaxBad int
	Log    *slog.Logger
}

// Bridge writes to one table. It runs once.
type Bridge struct {
	Options
	// Of the messages that have been acknowledged.
	Written, Bad, Expired atomic.Int64

	family   string
	expiry   *mapping.Expiry
	decoders sync.Pool
	lag      lag
	badRun   int // How many of the last messages to be settled were bad.

	waitLog, badLog rate.Sometimes
}

// New checks the mapping against the table. The bridge must not outlast ctx.
func New(ctx context.Context, o Options) (*Bridge, error) {
	table, err := o.Client.DescribeTable(ctx, o.Table)
	if err != nil {
		return nil, err
	}
	family, err := o.Mapping.Family(table)
	if err != nil {
		return nil, err
	}
	if err := o.Mapping.FollowColumns(ctx, o.Client.Table(o.Table), family.Name); err != nil {
		o.Log.Info("columns are named just as the fields are", "why", err)
	}
	b := &Bridge{Options: o, family: family.Name, waitLog: rate.Sometimes{Interval: logEvery}, badLog: rate.Sometimes{First: 10, Interval: logEvery}}
	b.expiry, err = mapping.WatchExpiry(ctx, o.Table, o.Client.ExpiredBefore)
	return b, err
}

// Run writes what arrives until ctx ends, and then returns nil. What it has not acknowledged by then stays with the broker.
// Call PrepareDeadLetters first.
func (b *Bridge) Run(ctx context.Context, from Source) error {
	return b.pump(ctx, from, b.setAside)
}

var errStopped = errors.New("the bridge has stopped")

// pump runs the three stages. It calls finish for each batch whose rows are durable, before it acknowledges that.
func (b *Bridge) pump(ctx context.Context, from Source, finish func(context.Context, *flight) error) error {
	late, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stop(nil)
	defer context.AfterFunc(ctx, func() {
		if backoff.Sleep(late, StopGrace) == nil {
			b.Log.Warn("some messages are not written yet, and will be delivered again")
			stop(errStopped)
		}
	})()
	stages, working := errgroup.WithContext(client.WithRetryListener(late, b.logWait))
	receiving, stopReceiving := context.WithCancel(ctx)
	defer stopReceiving()
	context.AfterFunc(working, stopReceiving)

	room, queues := semaphore.NewWeighted(heldBytes), make([]chan *flight, lanes+1)
	for i := range queues {
		queues[i] = make(chan *flight, heldBatches)
	}
	stages.Go(func() error { return b.receive(receiving, working, from, room, queues) })
	for i := range lanes {
		stages.Go(func() error { return (&lane{Bridge: b, number: i}).run(working, queues[i]) })
	}
	stages.Go(func() error { return b.settle(working, queues[lanes], room, finish) })
	if err := stages.Wait(); !errors.Is(context.Cause(working), errStopped) {
		return err
	}
	return nil
}

// receive gives each batch to every queue, while it is being decoded.
func (b *Bridge) receive(receiving, working context.Context, from Source, room *semaphore.Weighted, queues []chan *flight) error {
	for _, queue := range queues {
		defer close(queue)
	}
	for {
		batch, err := from.Receive(receiving)
		if receiving.Err() != nil || err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		f := newFlight(batch)
		if room.Acquire(receiving, f.bytes) != nil {
			return nil
		}
		go b.decode(f)
		for _, queue := range queues {
			select {
			case queue <- f:
			case <-working.Done():
				return nil
			}
		}
	}
}

func (b *Bridge) settle(ctx context.Context, queue <-chan *flight, room *semaphore.Weighted, finish func(context.Context, *flight) error) error {
	for f := range queue {
		b.lag.await(f.received)
		select {
		case <-f.written:
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := finish(ctx, f); err != nil {
			return err
		}
		f.Ack()
		b.count(f)
		room.Release(f.bytes)
		f.recycle()
	}
	return nil
}

// logWait says nothing of the short waits that splits and moves cause.
func (b *Bridge) logWait(why error) {
	if waited := b.lag.waiting(); waited > time.Second {
		b.waitLog.Do(func() { b.Log.Warn("waiting for the cluster", "for", waited.Round(time.Second), "why", why) })
	}
}

// where says which message this is.
func (m *Message) where() string {
	if m.letter != nil {
		return string(m.letter)
	} else if m.Time.IsZero() {
		return fmt.Sprintf("%.512s", m.Topic)
	}
	return fmt.Sprintf("%s/%d/%012d", m.Topic, m.Partition, m.Offset)
}
