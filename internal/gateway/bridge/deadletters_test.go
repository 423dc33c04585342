package bridge

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/gateway/mapping"
	"github.com/terntables/tern/test/clustertest"
)

type hourBehind struct{ clock.Machine }

func (c hourBehind) Wall() int64 { return c.Machine.Wall() - time.Hour.Microseconds() }

// B418. The bridge's clock is an hour ahead of the cluster's. The correction's letter is that of a bridge whose clock is right.
func TestBugAFastClockMakesNoLetterWinOverALaterOne(t *testing.T) {
	ctx := t.Context()
	client, err := tern.Connect(ctx, clustertest.Start(t, clustertest.Options{Clock: hourBehind{clock.OrProcess(nil)}}).Seeds()...)
	testkit.Check(t, err)
	defer client.Close()
	testkit.Check(t, client.CreateTable(ctx, tern.Schema{Name: "t", Families: []tern.Family{{Name: "f"}}}))
	m, err := mapping.New("{id}", "time", "", mapping.Times{})
	testkit.Check(t, err)
	b, err := New(ctx, Options{Client: client, Table: "t", DeadLetters: "letters", Mapping: m, Log: slog.New(slog.DiscardHandler)})
	testkit.Check(t, err)
	testkit.Check(t, b.PrepareDeadLetters(ctx))
	draft := b.decode(arrival{Batch: Batch{Messages: []Message{{Value: []byte(`{"id":"k","time":"9s","v":"draft"}`)}}}})
	draft.why[0] = errTaken
	testkit.Check(t, errOf(b.setAside(ctx, round{draft})))
	time.Sleep(2 * time.Millisecond)
	correction := tern.Put(letterFamily, valueColumn, tern.ServerTime, []byte(`{"id":"k","time":"9s","v":"final"}`))
	testkit.Check(t, client.Table("letters").Apply(ctx, []byte("later"), correction))
	testkit.Check(t, b.Replay(ctx, false))
	row, err := client.Table("t").Get(ctx, []byte("k"))
	testkit.Check(t, err)
	value, _ := row.Value("f", []byte("v"))
	testkit.Equal(t, "the value", string(value), "final")
}

// B564.
func TestBugABridgeThatIsStoppedAtOnceSkipsTheCheckOfCase(t *testing.T) {
	client, err := tern.Connect(t.Context(), clustertest.Start(t, clustertest.Options{}).Seeds()...)
	testkit.Check(t, err)
	defer client.Close()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	testkit.Check(t, client.CreateTable(ctx, tern.Schema{Name: "t", Families: []tern.Family{{Name: "f"}}}))
	testkit.Check(t, client.Table("t").Put(ctx, []byte("a"), "f", []byte("speed"), nil))
	m, err := mapping.New("{id}", "time", "", mapping.Times{})
	testkit.Check(t, err)
	b, err := New(ctx, Options{Client: client, Table: "t", Mapping: m, Log: slog.New(slog.DiscardHandler)})
	testkit.Check(t, err)

	stop()
	decoded := make(chan *flight, 1)
	decoded <- b.decode(arrival{Batch: Batch{Messages: []Message{{Value: []byte(`{"id":"k","time":"9s","Speed":1}`)}}, Ack: func() {}}})
	err = (&writer{Bridge: b, decoded: decoded, from: &endless{confirm: func(context.Context) error { return errors.New("it is written") }}}).run(t.Context())
	if !errors.Is(err, errStopped) {
		t.Errorf("a message that was not compared: %v", err)
	}
}

// B594.
func TestBugTheWarningOfRulesPrintsStructs(t *testing.T) {
	var log strings.Builder
	b := &Bridge{Options: Options{Log: slog.New(slog.NewTextHandler(&log, nil))}}
	b.warnOfRules(tern.Rule{MaxVersions: 1}, tern.Rule{MaxAge: time.Hour})
	if !strings.HasSuffix(log.String(), " letters_age=none readings_age=1h0m0s\n") {
		t.Error(log.String())
	}
}
