// Package mqtt is a bridge's source of messages from an MQTT 5 broker, at QoS 1 in a persistent session.
//
// It uses Paho's packets and not its client, which searches all unacknowledged messages for each new one, and makes a
// system call for each acknowledgement. See journal entry 861.
package mqtt

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/gateway/bridge"
	"github.com/terntables/tern/internal/observe/metrics"
)

const (
	reconnectAfter = 500 * time.Millisecond
	// A rival that writes to another table is in no record of this bridge's, and mosquitto names no reason when it closes a connection.
	// So a bridge gives way once it has resumed its session maxCutShort times in a row, and kept it only briefly though the link held.
	briefly     = 4 * reconnectAfter
	maxCutShort = 5
	// closeGrace is for the broker to take the last acknowledgements.
	closeGrace = time.Second
)

// Options say what to subscribe to.
type Options struct {
	Addr    string
	Filters []string
	// Session is that in which the broker queues messages while the bridge is away. With none, the source is only for a preview.
	*bridge.Session

	TLS                *tls.Config
	Username, Password string
	Log                *slog.Logger
}

// Source keeps a connection to the broker.
type Source struct {
	Options
	batches chan bridge.Batch
	stop    context.CancelCauseFunc
	done    chan struct{}
	err     error // Why done is closed.

	noteStarted   func() // Lets Open return.
	wasSubscribed bool
	held          held // Only the reader of a connection uses it.
	up            atomic.Bool
	isInStep      atomic.Bool
	running       sync.WaitGroup
	awaitsCluster atomic.Bool
	hasWaited     atomic.Bool // For another bridge, which is no fault of the broker's or the cluster's.
	lastFailure   atomic.Pointer[error]

	errorLog, dropLog, qosLog rate.Sometimes
}

// lasting is a failure that only a person can mend.
type lasting struct{ error }

// cutShort ends a connection that had resumed the session, and lasted only briefly.
type cutShort struct{ error }

// Open returns once the broker has taken the session, or the bridge is seen to be a standby of one that has it.
func Open(ctx context.Context, o Options) (*Source, error) {
	life, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	started := make(chan struct{})
	s := &Source{
		Options: o, batches: make(chan bridge.Batch), stop: stop, done: make(chan struct{}),
		noteStarted: sync.OnceFunc(func() { close(started) }),
		errorLog:    rate.Sometimes{Interval: 10 * time.Second}, dropLog: rate.Sometimes{Interval: 10 * time.Second},
	}
	s.running.Go(func() { s.stayConnected(life) })
	if s.Session != nil {
		s.running.Go(func() { stop(s.Keep(life)) })
		s.running.Go(func() { s.SignForStandbys(life) })
	}
	for again := true; again; {
		select {
		case <-started:
			return s, nil
		case <-s.done:
			again = false
		case <-ctx.Done():
			again = false
		case <-time.After(bridge.StartTimeout):
			again = s.hasWaited.Swap(false)
		}
	}
	blameless := s.awaitsCluster.Load()
	if s.Close(); blameless {
		return nil, errors.New("cannot record the bridge's session: the cluster does not answer")
	}
	why := errors.New("it does not answer")
	return nil, fmt.Errorf("cannot use the MQTT broker at %s: %w", o.Addr, *cmp.Or(s.lastFailure.Load(), &why))
}

// inCluster makes a call that waits for the cluster, and not for the broker.
func (s *Source) inCluster(call func() error) error {
	s.awaitsCluster.Store(true)
	defer s.awaitsCluster.Store(false)
	return call()
}

func (s *Source) stayConnected(ctx context.Context) {
	defer close(s.done)
	for inARow := 0; ctx.Err() == nil; {
		s.err = s.serve(ctx, inARow > 0)
		if s.up.Store(false); ctx.Err() != nil {
			break
		}
		if _, brief := errors.AsType[cutShort](s.err); !brief {
			inARow = 0
		} else if inARow++; inARow == maxCutShort {
			s.err = lasting{fmt.Errorf("%d connections in a row ended at once (%w), as when %w", inARow, s.err, bridge.ErrReplaced)}
		}
		s.lastFailure.Store(new(s.err))
		if _, hopeless := errors.AsType[lasting](s.err); hopeless {
			return
		}
		s.errorLog.Do(func() { s.Log.Warn("waiting for the MQTT broker", "addr", s.Addr, "err", s.err) })
		if inARow < 2 { // Otherwise watchLink has waited as long.
			_ = backoff.Sleep(ctx, reconnectAfter)
		}
	}
	if s.err = context.Cause(ctx); !errors.Is(s.err, context.Canceled) {
		s.lastFailure.Store(new(s.err))
	}
}

// Receive implements [bridge.Source].
func (s *Source) Receive(ctx context.Context) (bridge.Batch, error) {
	select {
	case batch := <-s.batches:
		return batch, nil
	case <-s.done:
		return bridge.Batch{}, fmt.Errorf("the MQTT broker at %s: %w", s.Addr, s.err)
	case <-ctx.Done():
		return bridge.Batch{}, ctx.Err()
	}
}

// Close disconnects. The session stays.
func (s *Source) Close() {
	s.stop(nil)
	s.running.Wait()
}

// IsInStep reports whether the broker has answered the subscription, which it does after the first messages that it has queued. A standby has none.
func (s *Source) IsInStep() bool { return s.up.Load() && s.isInStep.Load() }

// Report gives the source's metrics to a scrape.
func (s *Source) Report(report metrics.Report) {
	report("tern_ingest_broker_up", "Whether the bridge has subscribed, or stands by for one that has.", metrics.Flag(s.up.Load()))
}
