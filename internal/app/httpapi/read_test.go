package httpapi

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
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

// If the network fails, a connection can end after any byte. The text may then be that of a smaller table, and only HTTP shows the break.
func TestHTTPShowsEveryCutOfAnAnswerInCSV(t *testing.T) {
	line := rowtext.AppendCellCSV(nil, &cell.Cell{Row: []byte("k"), Family: []byte("f"), Value: []byte("120")})
	for _, lines := range []int{2, pieceBytes/len(line) + 2} { // With a length, and in chunks.
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			a := &answer{call: newCall(r.Context()), to: w, contentType: csvType, streams: true, text: []byte(rowtext.CellHeader)}
			var err error
			for range lines {
				a.text = append(a.text, line...)
				err = errors.Join(err, a.sendIfFull())
			}
			if err := a.finish(err); err != nil {
				t.Error(err)
			}
		}))
		defer server.Close()
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", server.Listener.Addr().String())
		testkit.Check(t, err)
		defer func() { _ = conn.Close() }()
		_, err = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
		testkit.Check(t, err)
		sent, err := io.ReadAll(conn)
		testkit.Check(t, err)

		whole, cutValues := rowtext.CellHeader+strings.Repeat(string(line), lines), 0
		for end := len(sent); end > len(sent)-4*len(line); end-- {
			response, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(sent[:end])), nil)
			testkit.Check(t, err)
			text, err := io.ReadAll(response.Body)
			_ = response.Body.Close()
			if (err == nil) != (end == len(sent)) || err == nil && string(text) != whole {
				t.Errorf("%d of %d bytes gave %v", end, len(sent), err)
			}
			if bytes.HasSuffix(text, []byte(",12")) {
				cutValues++
			}
		}
		testkit.Equal(t, "whether a cut fell within a value", cutValues > 0, true)
	}
}
