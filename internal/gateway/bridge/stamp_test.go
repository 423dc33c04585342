package bridge

import (
	"log/slog"
	"testing"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/gateway/mapping"
	"github.com/terntables/tern/test/clustertest"
)

// B1111. The trail no longer has the backlog's first message, so a spent stamp would make dead letters of the rest.
func TestBugAStampThatComesAgainOnItsConnectionShowsNoOldQueue(t *testing.T) {
	ctx := t.Context()
	client, err := tern.Connect(ctx, clustertest.Start(t, clustertest.Options{}).Seeds()...)
	testkit.Check(t, err)
	defer client.Close()
	testkit.Check(t, client.CreateTable(ctx, tern.Schema{Name: "t", Families: []tern.Family{{Name: "f"}}}))
	m, err := mapping.New("{id}", "time", "", mapping.Times{})
	testkit.Check(t, err)
	b, err := New(ctx, Options{Client: client, Table: "t", Mapping: m, Log: slog.New(slog.DiscardHandler)})
	testkit.Check(t, err)
	s, err := b.OpenSession(ctx, SessionOptions{Name: "s"})
	testkit.Check(t, err)
	seemsOld := func(d Delivery) bool {
		r := roundOf(t, new(Bridge), "a", nil)
		r[0].Messages[0].Delivery = d
		testkit.Check(t, s.recall(ctx, r))
		testkit.Check(t, s.remember(ctx, r))
		testkit.Check(t, client.DropRows(ctx, s.table, tern.Prefix([]byte(trailsPrefix))))
		return r[0].done[0]
	}
	const backlog, live Stamp = 1, 2
	overtakes := Delivery{Stamp: live, Current: true, Spends: []Stamp{backlog}}
	for i, step := range []struct {
		Delivery
		isOld bool
	}{
		{Delivery{Stamp: backlog, Resumes: true}, false},
		{overtakes, false},
		{Delivery{Stamp: backlog, Revives: true}, false},
		{Delivery{Stamp: backlog, Resumes: true}, false},
		{overtakes, false},
		{Delivery{Stamp: backlog, Resumes: true}, true}, // The broker has gone back.
		{overtakes, false},
		{Delivery{Stamp: backlog, Revives: true}, true},
	} {
		if seemsOld(step.Delivery) != step.isOld {
			t.Errorf("message %d should seem old: %v", i, step.isOld)
		}
	}
}

// B1199. The record has the letters' messages. To write one of them alone would undo a later one of its key.
func TestBugARecordedRoundKeepsTheOrderOfAMessageThatComesTwice(t *testing.T) {
	for _, c := range []struct{ recorded, sent, old string }{{"aab", "aaba", "aab"}, {"ab", "aab", "a"}, {"b", "ab", ""}} {
		// All have one key, and differ in their values.
		oneKey := func(values string) round {
			r := roundOf(t, new(Bridge), values, nil)
			for s := range r.slots {
				s.row().Key = []byte("k")
			}
			return r
		}
		s, sent, old := new(Session), oneKey(c.sent), ""
		s.trail.cutShort = cutShort{toCome: map[uint64]int{}, rewritten: map[string]bool{}}
		for slot := range oneKey(c.recorded).slots {
			s.trail.cutShort.toCome[slot.message().footprint()]++
		}
		testkit.Check(t, s.recallCutShort(t.Context(), sent, false))
		for slot := range sent.slots {
			if slot.done[slot.index] {
				old += c.sent[slot.index : slot.index+1]
			}
		}
		testkit.Equal(t, "those of "+c.sent+" that are not written, after "+c.recorded, old, c.old)
	}
}
