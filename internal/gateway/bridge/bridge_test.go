package bridge

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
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
	confirm         func(context.Context) error
}

func (e *endless) Confirm(ctx context.Context) error { return e.confirm(ctx) }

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
			from.confirm = func(ctx context.Context) error { // It finds no cluster.
				<-ctx.Done()
				return ctx.Err()
			}
			testkit.Check(t, b.pump(ctx, from))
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
	f := b.decode(arrival{Batch: Batch{Messages: []Message{{Value: []byte(`{"time":"2020-01-01T00:00:00Z","v":1}`)}}}})
	testkit.Equal(t, "the rows to write", len(slices.DeleteFunc(slices.Collect(round{f}.slots), func(s slot) bool { return !s.isDue() })), 1)
	testkit.Equal(t, "whether it is set aside", errors.Is(f.why[0], errExpired), true)
}

// B267.
func TestBugABridgeDecodesOnlyABoundedPartOfWhatItHolds(t *testing.T) {
	m, err := mapping.New("{time}", "", "", mapping.Times{})
	testkit.Check(t, err)
	wide := Message{Value: []byte(`{"time":"2020-01-01T00:00:00Z","v":[1` + strings.Repeat(",1", 999) + "]}")}
	synctest.Test(t, func(t *testing.T) {
		b := &Bridge{Options: Options{Mapping: m, Log: slog.New(slog.DiscardHandler)}}
		enough, heap := errors.New("enough"), new(runtime.MemStats)
		err := b.pump(t.Context(), &endless{messages: slices.Repeat([]Message{wide}, BatchMessages), confirm: func(context.Context) error {
			synctest.Wait()
			runtime.GC()
			runtime.ReadMemStats(heap)
			return enough
		}})
		if !errors.Is(err, enough) || heap.HeapAlloc > 5*heldBytes {
			t.Errorf("a full bridge takes %d MiB, and ends with: %v", heap.HeapAlloc>>20, err)
		}
	})
}

func TestFiltersOverlapIfSomeTopicMatchesBoth(t *testing.T) {
	for pair, want := range map[[2]string]bool{
		{"a/+", "a/b"}: true, {"a/+", "+/b"}: true, {"a/#", "a"}: true, {"#", "a/b/c"}: true, {"a/+", "a/"}: true, {"a/+/#", "a/b"}: true,
		{"a/+", "a"}: false, {"a/+", "a/b/c"}: false, {"a/#", "b/#"}: false, {"a/+/#", "a"}: false,
		{"#", "$SYS/a"}: false, {"+/a", "$SYS/a"}: false, {"$SYS/#", "$SYS/a"}: true,
	} {
		testkit.Equal(t, fmt.Sprint(pair), overlap(pair[0], pair[1]), want)
		testkit.Equal(t, fmt.Sprint(pair, " reversed"), overlap(pair[1], pair[0]), want)
	}
}

func TestAMessageWithMoreFieldsThanAWriteHoldsIsNotDecodedWhole(t *testing.T) {
	m, err := mapping.New("{time}", "", "", mapping.Times{})
	testkit.Check(t, err)
	wide := Message{Value: []byte(`{"time":"2020-01-01T00:00:00Z","v":[1` + strings.Repeat(",1", maxFields) + "]}")}
	f := (&Bridge{Options: Options{Mapping: m}}).decode(arrival{Batch: Batch{Messages: []Message{wide}}})
	if f.why[0] == nil || !strings.Contains(f.why[0].Error(), "fields") {
		t.Errorf("it has %d columns, and the reason %v", len(f.columns), f.why[0])
	}
}

func TestLettersOfOnePartitionWhoseOffsetsGoBackAreNotOrdered(t *testing.T) {
	letter := func(key string) *Message { return &Message{Time: time.Now(), letter: []byte(key)} }
	earlier := letter("fleet/0/000000000050#ab")
	for key, want := range map[string]bool{"fleet/0/000000000051#00": true, "corrections/0/000000000000#00": true, "fleet/0/000000000001#ff": false} {
		testkit.Equal(t, key, letter(key).follows(earlier), want)
	}
}
