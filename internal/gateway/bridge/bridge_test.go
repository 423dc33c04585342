package bridge

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/gateway/mapping"
)

func TestAFilterNamesTheLevelsOfTheTopicsThatItMatches(t *testing.T) {
	for _, c := range []struct{ filter, topic, want string }{
		{"fleet/{device}", "fleet/a", "fleet/+ [{device a}]"},
		{"{site}/+/{device}/#", "s/x/a", "+/+/+/# [{site s} {device a}]"},
		{"/{device}/#", "/a/b/c", "/+/# [{device a}]"},
		{"fleet/{device}", "fleet/a/b", ""},
		{"fleet/{device}", "fleet", ""},
		{"fleet/{device}/gps", "fleet/a/fuel", ""},
	} {
		topic, err := ParseTopic(c.filter)
		testkit.Check(t, err)
		got := ""
		if fields, matches := topic.appendLevels(nil, c.topic); matches {
			got = fmt.Sprintf("%s %s", topic.Filter, fields)
		}
		testkit.Equal(t, c.filter+" of "+c.topic, got, c.want)
	}
}

// endless always has another batch of the same messages.
type endless struct {
	messages        []Message
	received, acked atomic.Int64
}

func (e *endless) Receive(context.Context) (Batch, error) {
	e.received.Add(1)
	return Batch{Messages: e.messages, Ack: func() { e.acked.Add(1) }}, nil
}

func TestABridgeThatCannotWriteStopsReceivingAndAcknowledgesNothing(t *testing.T) {
	m, err := mapping.New("{time}", "", "", mapping.Times{})
	testkit.Check(t, err)
	for _, size := range []int{1, BatchBytes} {
		synctest.Test(t, func(t *testing.T) {
			b := &Bridge{Options: Options{Mapping: m, Log: slog.New(slog.DiscardHandler)}}
			from := &endless{messages: []Message{{Value: []byte(strings.Repeat("x", size))}}}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			testkit.Check(t, b.pump(ctx, from, func(ctx context.Context, _ *flight) error { // The dead letters find no cluster.
				<-ctx.Done()
				return ctx.Err()
			}))
			if most := min(heldBytes/size, heldBatches) + 2; from.received.Load() > int64(most) || from.acked.Load() > 0 {
				t.Errorf("it took %d batches of %d bytes, and acknowledged %d", from.received.Load(), size, from.acked.Load())
			}
			testkit.Equal(t, "the lag", b.lag.behind(), time.Second+StopGrace)
		})
	}
}

// The age limit may have been raised since the bridge last asked.
func TestAMessageThatSeemsExpiredIsWrittenAndSetAside(t *testing.T) {
	m, err := mapping.New("{time}", "", "", mapping.Times{})
	testkit.Check(t, err)
	b := &Bridge{Options: Options{Mapping: m}}
	b.expiry, err = mapping.WatchExpiry(t.Context(), "", func(context.Context, string) (map[string]tern.Timestamp, error) {
		return map[string]tern.Timestamp{"": tern.At(time.Now().Add(-time.Hour))}, nil
	})
	testkit.Check(t, err)
	f := newFlight(Batch{Messages: []Message{{Value: []byte(`{"time":"2020-01-01T00:00:00Z","v":1}`)}}})
	b.decode(f)
	testkit.Equal(t, "the rows to write", len(slices.Concat(f.byLane[:]...)), 1)
	testkit.Equal(t, "whether it is set aside", errors.Is(f.why[0], errExpired), true)
}
