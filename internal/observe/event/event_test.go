package event

import (
	"bytes"
	"log/slog"
	"math"
	"reflect"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/keys"
)

func TestOnlyMarkedLinesAreEventsWhateverTheLevel(t *testing.T) {
	var l Log
	var out bytes.Buffer
	log := l.Tap(slog.New(slog.NewTextHandler(&out, &slog.HandlerOptions{Level: slog.LevelWarn})), "n").With("node", "n")
	log.Warn("plain", "why", "not")
	log.Info("split", "event", "split", "table", ids.Table(7), "keys", keys.Range{End: bytes.Repeat([]byte{0}, 4096)}, "pieces", 2, "why", strings.Repeat("é", 999))

	got := l.Latest("", math.MaxInt64, 10)
	want := Event{
		Time: got[0].Time, Node: "n", Kind: "split", What: "split", Facts: "pieces 2", TableID: 7,
		Keys: []string{"", strings.Repeat(`\x00`, maxKeyBytes) + "…"}, Why: strings.Repeat("é", maxTextBytes/2) + "…",
	}
	if len(got) != 1 || !reflect.DeepEqual(got[0], want) {
		t.Errorf("the events are %+v", got)
	}
	if text := out.String(); !strings.Contains(text, "msg=plain node=n") || strings.Contains(text, "split") {
		t.Errorf("the log is %q", text)
	}
}

func TestAFloodOfOneKindSparesTheOthers(t *testing.T) {
	var from, to Log
	log := from.Tap(slog.New(slog.DiscardHandler), "n")
	log.Info("fenced", "event", "fence")
	for i := range 3 * KeptOfEachKind {
		log.Info("moved", "event", "move", "number", i)
	}
	for range 2 { // As when a second master asks from the beginning.
		for events, mark := from.Since(0, 7); len(events) > 0; events, mark = from.Since(mark, 7) {
			to.Add(events...)
		}
	}
	if got := to.Counts(); got["fence"] != 1 || got["move"] != KeptOfEachKind {
		t.Errorf("kept are %v", got)
	}
	page := to.Latest("move", math.MaxInt64, 2)
	page = append(page, to.Latest("", page[1].Time, 1)...)
	if got := page[0].Facts + page[1].Facts + page[2].Facts; got != "number 2999number 2998number 2997" {
		t.Errorf("the latest are %v", page)
	}
}
