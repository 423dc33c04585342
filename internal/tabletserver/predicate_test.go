package tabletserver

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/filter"
)

// oneCell is a row that takes some time to come from storage.
type oneCell struct {
	value []byte
	delay time.Duration
}

func (r *oneCell) Close() {}

func (r *oneCell) Next() (block.Span, error) {
	if time.Sleep(r.delay); r.value == nil {
		return block.Span{}, io.EOF
	}
	b := new(block.Block)
	b.Add(&cell.Cell{Row: []byte("row"), Family: []byte("f"), Value: r.value, Kind: cell.Put})
	r.value = nil
	return block.Span{Block: b, To: 1}, nil
}

func matchWithin(t *testing.T, pattern string, row *oneCell, limit time.Duration) (bool, error) {
	p, err := compilePredicate(t.Context(), &filter.Tree{Op: filter.ValueRegex, Text: []byte(pattern)})
	testkit.Check(t, err)
	defer p.stop()
	return p.matches(row, limit)
}

// B89: this one would take hours.
func TestBugAPredicateHoldsItsRowWithoutEnd(t *testing.T) {
	row := &oneCell{value: bytes.Repeat([]byte("a"), 16<<20)}
	if _, err := matchWithin(t, strings.Repeat("(?:.*a){1000}", 15)+"b", row, 50*time.Millisecond); !errs.Is(err, errs.Precondition) {
		t.Errorf("it ended with %v", err)
	}
}

func TestSlowStorageIsNotThePredicatesFault(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if matched, err := matchWithin(t, "a+", &oneCell{[]byte("a"), 2 * maxPredicateTime}, maxPredicateTime); !matched || err != nil {
			t.Errorf("got %v, %v", matched, err)
		}
	})
}

// It has had only a small part of a core.
func TestBugAPredicateAmongManyFiltersFailsForGood(t *testing.T) {
	const others = 1 << 20
	filtersAtWork.Add(others)
	defer filtersAtWork.Add(-others)
	_, err := matchWithin(t, "(?:.*a){100}b", &oneCell{value: bytes.Repeat([]byte("a"), 256<<10)}, 50*time.Millisecond)
	testkit.Check(t, err)
}
