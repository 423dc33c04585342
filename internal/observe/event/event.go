// Package event keeps the log lines that tell a cluster's story.
//
// An event is a log line with an "event" attribute, which names one of a few kinds, and
// should have a "why". Nothing else is needed to put it in the console:
//
//	log.Info("moved a tablet", "event", "move", "table", name, "keys", r, "why", why)
package event

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/keys"
)

const (
	// KeptOfEachKind is by kind, so that a flood of moves cannot wash a fence away.
	KeptOfEachKind = 1000
	// These keep an event small, whatever keys and errors it quotes.
	maxKeyBytes  = 128
	maxTextBytes = 400
)

// Event is something that happened. Its Time and its Node together identify it.
type Event struct {
	Time  int64  `json:"time"` // In microseconds, by the node's clock.
	Node  string `json:"node"`
	Kind  string `json:"kind"`
	What  string `json:"what"`
	Why   string `json:"why,omitempty"`
	Facts string `json:"facts,omitempty"` // The line's other attributes.

	// Servers know a table only by its ID. The master fills in the name.
	Table   string    `json:"table,omitempty"`
	TableID ids.Table `json:"-" cbor:"TableID,omitempty"`
	// Keys is nil, or the start and the end of a range, escaped. One that is cut short ends in "…".
	Keys []string `json:"keys,omitempty"`
}

// Compare orders events by time. It is zero only for two copies of one event.
func Compare(a, b Event) int { return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Node, b.Node)) }

// Log has the latest events of each kind. The zero value is ready, and safe for concurrent use.
type Log struct {
	mu      sync.Mutex
	byKind  map[string][]entry // Each in the order of Compare.
	arrived uint64
	clock   int64 // The Time of this node's latest.
}

type entry struct {
	Event
	arrival uint64
}

// Add passes over the events that the log has already.
func (l *Log) Add(events ...Event) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byKind == nil {
		l.byKind = map[string][]entry{}
	}
	for _, e := range events {
		kept := l.byKind[e.Kind]
		if i, found := slices.BinarySearchFunc(kept, e, func(have entry, e Event) int { return Compare(have.Event, e) }); !found {
			l.arrived++
			kept = slices.Insert(kept, i, entry{e, l.arrived})
			l.byKind[e.Kind] = kept[max(len(kept)-KeptOfEachKind, 0):]
		}
	}
}

// Since returns up to limit of the events that arrived after a mark, and the mark for
// the next call. The first mark is zero.
func (l *Log) Since(mark uint64, limit int) (events []Event, next uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if mark == l.arrived {
		return nil, mark
	}
	var fresh []*entry
	for _, kept := range l.byKind {
		for i := range kept {
			if kept[i].arrival > mark {
				fresh = append(fresh, &kept[i])
			}
		}
	}
	slices.SortFunc(fresh, func(a, b *entry) int { return cmp.Compare(a.arrival, b.arrival) })
	for _, e := range fresh[:min(len(fresh), limit)] {
		events, mark = append(events, e.Event), e.arrival
	}
	return events, mark
}

// Counts returns how many events are kept of each kind.
func (l *Log) Counts() map[string]int {
	l.mu.Lock()
	defer l.mu.Unlock()
	counts := map[string]int{}
	for kind, kept := range l.byKind {
		counts[kind] = len(kept)
	}
	return counts
}

// Latest returns up to limit events from before a time, newest first. They are of one
// kind, unless that is empty.
func (l *Log) Latest(kind string, before int64, limit int) (events []Event) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for k, kept := range l.byKind {
		if kind == "" || kind == k {
			end, _ := slices.BinarySearchFunc(kept, before, func(e entry, t int64) int { return cmp.Compare(e.Time, t) })
			for _, e := range kept[max(end-limit, 0):end] {
				events = append(events, e.Event)
			}
		}
	}
	slices.SortFunc(events, func(a, b Event) int { return Compare(b, a) })
	return events[:min(len(events), limit)]
}

// now returns a time that is unique on this node.
func (l *Log) now() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.clock = max(l.clock+1, time.Now().UnixMicro())
	return l.clock
}

// Tap returns a logger like the one given, whose events also go to l.
func (l *Log) Tap(logger *slog.Logger, node string) *slog.Logger {
	return slog.New(tap{logger.Handler(), l, node})
}

type tap struct {
	next slog.Handler
	log  *Log
	node string
}

func (t tap) WithAttrs(a []slog.Attr) slog.Handler { return tap{t.next.WithAttrs(a), t.log, t.node} }
func (t tap) WithGroup(name string) slog.Handler   { return tap{t.next.WithGroup(name), t.log, t.node} }

// Enabled lets events through even if the log is only of warnings.
func (t tap) Enabled(ctx context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo || t.next.Enabled(ctx, level)
}

func (t tap) Handle(ctx context.Context, line slog.Record) error {
	if e := parse(line); e.Kind != "" {
		e.Time, e.Node = t.log.now(), t.node
		t.log.Add(e)
	}
	if !t.next.Enabled(ctx, line.Level) {
		return nil
	}
	return t.next.Handle(ctx, line)
}

func parse(line slog.Record) Event {
	e := Event{What: line.Message}
	var facts []string
	for a := range line.Attrs {
		id, isID := a.Value.Any().(ids.Table)
		switch r, isRange := a.Value.Any().(keys.Range); {
		case a.Key == "event":
			e.Kind = a.Value.String()
		case a.Key == "why":
			e.Why = clip(a.Value.String())
		case a.Key == "table" && isID:
			e.TableID = id
		case a.Key == "table":
			e.Table = a.Value.String()
		case a.Key == "keys" && isRange:
			e.Keys = []string{clipKey(r.Start), clipKey(r.End)}
		default:
			facts = append(facts, fmt.Sprintf("%s %+v", a.Key, a.Value.Resolve().Any()))
		}
	}
	e.Facts = clip(strings.Join(facts, " · "))
	return e
}

func clipKey(key []byte) string {
	if len(key) > maxKeyBytes {
		return keys.Escape(key[:maxKeyBytes]) + "…"
	}
	return keys.Escape(key)
}

func clip(text string) string {
	if len(text) > maxTextBytes {
		text = text[:maxTextBytes] + "…"
	}
	return strings.ToValidUTF8(text, "")
}
