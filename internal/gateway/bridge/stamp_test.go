package bridge

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/gateway/mapping"
	"github.com/terntables/tern/test/clustertest"
)

func openTestSession(t *testing.T) *Session {
	ctx := t.Context()
	client, err := tern.Connect(ctx, clustertest.Start(t, clustertest.Options{}).Seeds()...)
	testkit.Check(t, err)
	t.Cleanup(client.Close)
	testkit.Check(t, client.CreateTable(ctx, tern.Schema{Name: "t", Families: []tern.Family{{Name: "f"}}}))
	m, err := mapping.New("{id}", "time", "", mapping.Times{})
	testkit.Check(t, err)
	b, err := New(ctx, Options{Client: client, Table: "t", Mapping: m, Log: slog.New(slog.DiscardHandler)})
	testkit.Check(t, err)
	s, err := b.OpenSession(ctx, SessionOptions{Name: "s"})
	testkit.Check(t, err)
	return s
}

// B1111. The trail no longer has the backlog's first message, so a spent stamp would make dead letters of the rest.
func TestBugAStampThatComesAgainOnItsConnectionShowsNoOldQueue(t *testing.T) {
	ctx, s := t.Context(), openTestSession(t)
	seemsOld := func(d Delivery) bool {
		r := roundOf(t, new(Bridge), "a", nil)
		r[0].Messages[0].Delivery = d
		testkit.Check(t, s.recall(ctx, r))
		testkit.Check(t, s.remember(ctx, r))
		testkit.Check(t, s.bridge.Client.DropRows(ctx, s.table, tern.Prefix([]byte(trailsPrefix))))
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

// B1111. The backlog takes longer than the trail lasts, and the connection ends just after another topic has overtaken it.
func TestBugALongBacklogThatIsOvertakenAsItsConnectionEndsIsWritten(t *testing.T) {
	ctx, s := t.Context(), openTestSession(t)
	const backlog, live Stamp = 1, 2
	table, trail, minutes := s.bridge.Client.Table(s.table), trailOf(s.Name), 0
	settle := func(key string, d Delivery) (seemsOld bool) {
		r := roundOf(t, new(Bridge), key, nil)
		r[0].Messages[0].Delivery = d
		testkit.Check(t, s.recall(ctx, r))
		testkit.Check(t, s.rememberIn(ctx, r, fmt.Sprintf("%s%04d", trail, minutes)))
		minutes++
		return r[0].done[0]
	}
	for i := range 2 * trailRows {
		testkit.Equal(t, "whether the backlog seems old", settle("a", Delivery{Stamp: backlog, Resumes: i == 0}), false)
	}
	settle("b", Delivery{Stamp: live, Current: true, Spends: []Stamp{backlog}})
	settle("c", Delivery{Stamp: live, Resumes: true})
	testkit.Equal(t, "whether its rest seems old", settle("d", Delivery{Stamp: backlog}), false)
	testkit.Equal(t, "whether its start seems old, at a broker that has gone back", settle("a", Delivery{Stamp: backlog, Resumes: true}), true)
	for i := range trailRows + 1 {
		settle("e", Delivery{Stamp: live + 1 + Stamp(i), Current: true})
	}
	rows := 0
	for _, err := range table.Scan(ctx, tern.Prefix([]byte(trail))) {
		testkit.Check(t, err)
		rows++
	}
	testkit.Equal(t, "the trail's rows once the backlog is long past", rows, trailRows+1)
}
