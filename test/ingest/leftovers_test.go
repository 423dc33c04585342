package ingest

import (
	"context"
	"log/slog"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/gateway/bridge"
	"github.com/terntables/tern/internal/gateway/mapping"
)

// soundConnection is one that no broker ends.
type soundConnection struct{ bridge.Connection }

func (*soundConnection) Answers(context.Context) bool { return true }

// subscribe starts a bridge in this process, and returns what gives it the one retained message of its session's first subscription.
func (r *rig) subscribe(name string, resumed bool) (deliver func()) {
	m, err := mapping.New("{device}#{time}", "", "", mapping.Times{})
	testkit.Check(r, err)
	topic, err := bridge.ParseTopic("fleet/+")
	testkit.Check(r, err)
	b, err := bridge.New(r.Context(), bridge.Options{
		Client: r.client, Table: table, Mapping: m, Topics: []bridge.Topic{topic}, DeadLetters: deadLetters, Log: slog.New(slog.DiscardHandler),
	})
	testkit.Check(r, err)
	testkit.Check(r, b.PrepareDeadLetters(r.Context()))
	session, err := b.OpenSession(r.Context(), "broker:1883", name, func(string) bool { return false })
	testkit.Check(r, err)
	testkit.Check(r, session.BeforeConnecting(r.Context()))
	testkit.Check(r, session.Connected(r.Context(), new(soundConnection), resumed))
	return func() {
		retained := bridge.Message{Topic: "fleet/a", Value: reading("a", nine, `"x"`).value, Retained: true, Tenure: session.Tenure()}
		from := scripted{make(chan bridge.Batch, 1), func() error { return session.Confirm(r.Context()) }}
		from.batches <- bridge.Batch{Messages: []bridge.Message{retained}, Ack: func() {}}
		close(from.batches)
		testkit.Check(r, b.Run(r.Context(), from))
	}
}

// replayAndDelete has a standby make a letter of the retained reading, which is then written and deleted.
func (r *rig) replayAndDelete() {
	r.subscribe("standby", false)()
	r.tern("ingest replay readings --key {device}#{time} --overwrite").exits(0)
	testkit.Equal(r, "the replayed readings", r.having("x"), 1)
	r.tern("delete readings a%s", nineInKey).exits(0)
}

// B610.
func TestBugAReturningBridgesLeftoversPutBackNoReading(t *testing.T) {
	t.Parallel()
	r := newSmallRig(t)
	r.subscribe("first", false)
	r.replayAndDelete()
	r.subscribe("first", true)()
	testkit.Equal(t, "the readings", r.having("x"), 0)
	testkit.Equal(t, "the letters", r.letterCount(), 1)
}

// B611.
func TestBugAFirstSubscriptionThatFallsBehindPutsBackAReading(t *testing.T) {
	t.Parallel()
	r := newSmallRig(t)
	deliver := r.subscribe("first", false)
	r.replayAndDelete()
	if deliver(); r.having("x") > 0 {
		testkit.KnownBug(t, 611)("the deleted reading is back")
	}
}
