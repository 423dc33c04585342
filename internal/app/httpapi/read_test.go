package httpapi

import (
	"encoding/csv"
	"encoding/json"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/rowtext"
)

type fixedClock struct {
	Clock
	now time.Time
	err error
}

func (c fixedClock) Now() (time.Time, error) { return c.now, c.err }

func TestNowIsTheClustersTimeAndNotTheMachines(t *testing.T) {
	a := api{clock: fixedClock{now: time.Unix(7200, 0)}}
	from, until := a.parseParams("from=now-1h&to=now").times()
	testkit.Equal(t, "the range", [2]int64{from, until}, [2]int64{3600e6, 7200e6})

	a.clock = fixedClock{err: errs.New(errs.Busy, "no time yet")}
	for query, waits := range map[string]bool{"from=now-1h": true, "from=1800000000s": false} {
		p := a.parseParams(query)
		p.times()
		testkit.Equal(t, query+" is put off", errs.Is(p.done(), errs.Busy), waits)
	}
}

func TestAPieceOfCSVEndsWithAWholeValue(t *testing.T) {
	const line = "k,f,q,1,120\n"
	sent := httptest.NewRecorder()
	a := answer{call: newCall(t.Context()), to: sent, contentType: csvType, streams: true, text: []byte(strings.Repeat(line, pieceBytes))}
	testkit.Check(t, a.sendIfFull())
	testkit.Equal(t, "the last line", sent.Body.String()[sent.Body.Len()-len(line):], line)
}

// B265.
func TestOnlyARowThatIsTooWideToHoldIsSentInPieces(t *testing.T) {
	var cells block.Block
	cells.Add(&cell.Cell{Row: []byte("k"), Family: []byte("f"), Kind: cell.Put, Value: make([]byte, 1<<20)})
	for n, held := range map[int]bool{2: true, 10: false} {
		sent := httptest.NewRecorder()
		lines := rowLines{answer: &answer{call: newCall(t.Context()), to: sent, contentType: jsonLinesType, streams: true}}
		for range n {
			testkit.Check(t, lines.Cells(block.Span{Block: &cells, To: 1}))
		}
		testkit.Equal(t, "all of the row is held back", sent.Body.Len() == 0, held)
		testkit.Equal(t, "it can be read again", lines.Restart() == nil, held)
		if !held {
			testkit.Check(t, lines.finish(lines.Whole(nil)))
			var row struct{ Cells []struct{} }
			testkit.Check(t, json.Unmarshal(sent.Body.Bytes(), &row))
			testkit.Equal(t, "its cells", len(row.Cells), n)
		}
	}
}

// If the network fails, a connection can end after any byte that was sent.
func TestBugCSVThatIsCutWithinAPieceParses(t *testing.T) {
	line := string(rowtext.AppendCellCSV(nil, &cell.Cell{Row: []byte("k"), Family: []byte("f"), Value: []byte("120")}))
	for end := 1; end < len(line)-1; end++ {
		if _, err := csv.NewReader(strings.NewReader(rowtext.CellHeader + line[:end])).ReadAll(); err == nil {
			testkit.KnownBug(t, 352)("the cut line %q parses", line[:end])
		}
	}
}
